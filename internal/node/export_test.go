package node

// RoundEvery is the time between two rounds of writes.
const RoundEvery = roundEvery
