# Who gets an append, and when

**Problem.** A put was eight events: its arrival, three syncs, two appends and two acknowledgements. Each woke a thread, for 50 to 150 µs on a
virtual machine. Three of them were for a follower whose answer nobody waited for. Rounds of 4 ms hid some of that cost, and made callers wait.
