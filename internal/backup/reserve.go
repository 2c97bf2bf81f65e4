package backup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/lanternway/lethe/internal/wire"
)

// Increments grow until the retention ends, so they can fill a target, and erases would then wait. No target says
// how much room it has. So some filler holds room back, and evidence that does not fit deletes it. Increments and
// backups then stop, until twice that room has been shown to be free.
const (
	reservePieces     = 4
	reservePieceBytes = 2 << 20

	reservePrefix    = "reserve/"
	reserveStateName = reservePrefix + "state"
)

type reserve struct {
	Pieces int  `json:"pieces"`
	Spent  bool `json:"spent,omitzero"`
}

func pieceName(i int) string { return fmt.Sprint(reservePrefix, i) }

// readReserve takes a damaged state for that of an empty reserve.
func readReserve(b Bucket) (reserve, error) {
	r, err := getOne[reserve](b, reserveStateName)
	if unusable(err) {
		return reserve{}, nil
	}
	return r, err
}

var errReserveSpent = errors.New("the target is full, and its last room is kept for erases; enlarge it, or shorten the retention")

// CheckRoom returns an error while increments and backups must leave the target's room to evidence.
func CheckRoom(b Bucket) error {
	r, err := readReserve(b)
	if r.Spent {
		return errReserveSpent
	}
	return err
}

// CheckRoomForSuccessor is CheckRoom for a backup that an overdue one waits for. Only the deletion of that one and
// its increments can free room, so a successor that is likely to leave half of the reserve may use the rest.
func CheckRoomForSuccessor(b Bucket) error {
	full := CheckRoom(b)
	if !errors.Is(full, errReserveSpent) {
		return full
	}
	backups, err := List(b)
	isLarge := func(kept wire.Backup) bool { return kept.Bytes > reservePieces*reservePieceBytes/2 }
	if slices.ContainsFunc(backups, isLarge) {
		return full
	}
	return err
}

// fillReserve goes with a pulse. It adds one piece at most, so that the next pulse is not late.
func fillReserve(b Bucket) error {
	before, err := readReserve(b)
	if err != nil || before.Pieces >= reservePieces && !before.Spent {
		return err
	}
	filler := make([]byte, reservePieceBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(before.Pieces)}).Read(filler) // which no disk can compress
	if err := b.Put(pieceName(before.Pieces), filler); err != nil {
		return err
	}
	after := reserve{before.Pieces + 1, before.Spent}
	if after.Pieces == 2*reservePieces {
		after = reserve{Pieces: reservePieces}
	}
	err = update(b, reserveStateName, func(r *reserve) error {
		if *r == before { // or evidence has spent it meanwhile
			*r = after
		}
		return nil
	})
	if errors.Is(err, ErrDamaged) {
		return b.Delete(reserveStateName)
	}
	if err != nil {
		return errors.Join(err, b.Delete(pieceName(before.Pieces)))
	}
	var surplus []string
	for i := after.Pieces; i <= before.Pieces; i++ {
		surplus = append(surplus, pieceName(i))
	}
	return b.Delete(surplus...)
}

func putOnReserve(b Bucket, name string, value any) error {
	return onReserve(b, func() error { return putJSON(b, name, value) })
}

// onReserve is for a write that must find room. A target is taken for full if it answers a read between two failed writes.
func onReserve(b Bucket, write func() error) error {
	mayLackRoom := func(err error) bool {
		return err != nil && !errors.Is(err, ErrSilent) && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrChanged)
	}
	err := write()
	if !mayLackRoom(err) {
		return err
	}
	if r, _ := readReserve(b); r.Pieces == 0 {
		return err
	}
	if err = write(); !mayLackRoom(err) {
		return err
	}
	if deleteFolder(b, reservePrefix) != nil || putJSON(b, reserveStateName, reserve{Spent: true}) != nil {
		return err
	}
	return write()
}
