// Package faults holds the tests that need root or minutes: real nodes on disks that
// hang or fill, and behind firewall rules. They have the build tag "faults", and
// .ci/faults gives each a network and mounts of its own.
package faults
