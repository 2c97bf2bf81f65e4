# One wake-up for each event
