package wire

// ShortRecords is the most that a read may ask for and be short. A node serves a short
// read where it arrives, and leaves it to callers to hold back in a flood. There is room
// for all the reads of a turn in one batch.
const ShortRecords = 256
