package backup

import "github.com/lanternway/lethe/internal/base/memory"

// The certificate floor has an object of its own beside the pulse. A restore does without a pulse that is
// damaged, and a leader of the first release of store version 7 writes pulses without the floor.

func certificateFloorName(stream uint64) string { return streamPrefix(stream) + "certificate-floor" }

// recordCertificateFloor goes with every pulse, which so mends an object that was lost.
func recordCertificateFloor(b Bucket, stream uint64, floor memory.Time) error {
	if floor == 0 {
		return nil
	}
	recorded, err := recordedCertificateFloor(b, stream)
	if err != nil || recorded >= floor {
		return err
	}
	return putOnReserve(b, certificateFloorName(stream), floor)
}

func recordedCertificateFloor(b Bucket, stream uint64) (memory.Time, error) {
	floor, err := getOne[memory.Time](b, certificateFloorName(stream))
	if unusable(err) {
		return 0, nil
	}
	return floor, err
}

// certificateFloorAt returns the highest that any of the target's clusters has left there, or zero.
func certificateFloorAt(b Bucket) (memory.Time, error) {
	last, err := getOne[pulse](b, pulseName)
	if err != nil && !unusable(err) {
		return 0, err
	}
	l, err := readLineage(b)
	if err != nil {
		return 0, err
	}
	highest := last.CertificateFloor
	for _, stream := range l.Streams {
		floor, err := recordedCertificateFloor(b, stream)
		if err != nil {
			return 0, err
		}
		highest = max(highest, floor)
	}
	return highest, nil
}
