// Package standin runs a customer's week against a cluster of any size, from many
// machines, and checks every answer.
//
// A director tells the story. Each load machine has a crew, which starts that
// machine's reader/writer processes, the workers. Any worker calls on any owner,
// and notes what it saw. Each owner is judged by one crew, which is sent all
// that anyone saw of it, and which alone loads and erases its records.
//
// # The acts
//
//   - steady: The load runs for --hold.
//   - faults: The director makes the --fault-file, and the load runs until you delete it.
//   - rate=N: All processes start again, at N turns a second in all.
//   - roll: All processes but one restart at the next version. That one is paused, the floor rises, and it
//     wakes and must be refused.
//   - restart: All processes stop at once, and start again.
//   - rekey: One record in 24 (--rekey-one-in) is renamed, a tenth of the fleet uses the new names, and it is
//     rolled back. The erases overlap both directions.
//   - saturate: Each process keeps eight calls under way, for --hold.
//
// # How answers are checked
//
// At the end, each crew reads all its owners' records back. These are violations of the five promises:
//
//   - P1: A refused put that shows, or a saved record that the read-back lacks.
//   - P2: A record in a reply that is still valid after its erase was acknowledged, or 2 s after its
//     deadline; one that comes back after a read found it gone.
//   - P3: A read that lacks a record which any process knew of before it was sent; a wrong order, revision,
//     name or value.
//   - P4: An answer to the old version after the floor rose, or a drain proof that does not verify.
//   - P5: A dead record in the read-back after a rollback, or a rollback report that does not verify.
//
// Times are on the director's elapsed clock, which each crew bounds by round trips. The bounds can hide a
// violation that is shorter than their width, but cannot make one up. The report gives the widest. Each key
// is written once, so overwrites, conditions, batches and search are left to the drill and the simulator.
package standin
