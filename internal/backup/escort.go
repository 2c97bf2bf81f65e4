package backup

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// An erase may be the second half of a move, so whoever takes it must get the first half too. From store floor 8
// its note has an escort: the owner's latest records. They lie in one object, so neither is at the target alone.
//
// Evidence has no fence, and may outlast the retention. So an escort is sealed, and its key lies
// behind the fence of the last backup that had begun while those records lived. It ends with that backup.

// An Escort is some of an owner's live records, newest first, as they were at a logged time. That is no earlier than its note.
type Escort struct {
	Time    memory.Time `json:"time"`
	Repairs uint64      `json:"repairs,omitzero"` // that its shard had had
	Backup  memory.Time `json:"backup,omitzero"`  // that has the key
	Sealed  []byte      `json:"sealed,omitempty"`

	// A repair's entry has them in the clear. Its later ones only say where the shard has stored the note, from 1.
	Items  []byte `json:"items,omitempty"`
	Stored uint64 `json:"stored,omitzero"`

	run string // in which a restore finds it again
}

func (e *Escort) records() (records []barrier.Carried, err error) {
	for items := e.Items; len(items) > 0 && err == nil; {
		var it item
		items, err = it.next(items)
		records = append(records, it.record)
	}
	return records, err
}

// wasLost reports whether it may have a write that a repair has lost. No evidence speaks for that.
func (e *Escort) wasLost(place memory.Hash, f wire.Fork) bool {
	return f.Range.Contains(place) && e.Repairs < f.Repairs && f.LostAfter < e.Time
}

const escortKeyBytes = 32

// An escortKey is nil if the target has none.
type escortKey []byte

func escortKeyName(backup memory.Time, stream uint64) string {
	return fmt.Sprintf("%sescort-key-%016x", backupPrefix(backup), stream)
}

func escortKeyIn(name string, object []byte) escortKey {
	if key, err := unpack(name, object); err == nil && len(key) == escortKeyBytes {
		return key
	}
	return nil
}

func readEscortKey(b Bucket, name string) (escortKey, error) {
	objects, err := b.Get(name)
	if err != nil {
		return nil, err
	}
	return escortKeyIn(name, objects[0]), nil
}

// makeEscortKey returns the key of whichever shard comes first, also in place of a damaged one.
// Erases go on without one, unless the target is silent or other shards are still making it.
func makeEscortKey(b Bucket, stream uint64, backup memory.Time, random func([]byte)) (escortKey, error) {
	name, drawn := escortKeyName(backup, stream), make([]byte, escortKeyBytes+8)
	random(drawn)
	f := fence{stream, backup, binary.BigEndian.Uint64(drawn[escortKeyBytes:])}
	failure := onReserve(b, func() error {
		err := ErrChanged
		for try := 0; try < maxSwaps && errors.Is(err, ErrChanged); try++ {
			f.nonce += maxSwaps
			err = f.mend(b, name, pack(name, drawn[:escortKeyBytes]))
		}
		if errors.Is(err, errDeleted) {
			return nil
		}
		return err
	})
	if errors.Is(failure, ErrSilent) {
		return nil, failure
	}
	key, err := readEscortKey(b, name)
	if key == nil && errors.Is(failure, ErrChanged) {
		return nil, failure
	}
	return key, err
}

// A sealed escort begins with a salt, from which its own AES key derives.
func (k escortKey) mac(parts ...[]byte) []byte {
	mac := hmac.New(sha256.New, k)
	for _, part := range parts {
		mac.Write(part)
	}
	return mac.Sum(nil)
}

func (k escortKey) aead(salt []byte) (_ cipher.AEAD, nonce []byte) {
	block, _ := aes.NewCipher(k.mac([]byte("key"), salt)) // its size is right
	aead, _ := cipher.NewGCM(block)
	return aead, make([]byte, aead.NonceSize())
}

func (k escortKey) seal(items []byte) []byte {
	salt := k.mac([]byte("salt"), items)
	aead, nonce := k.aead(salt)
	return aead.Seal(salt, nonce, items, nil)
}

// open returns nil for what another key has sealed.
func (k escortKey) open(sealed []byte) (items []byte) {
	if k == nil || len(sealed) < sha256.Size {
		return nil
	}
	aead, nonce := k.aead(sealed[:sha256.Size])
	items, _ = aead.Open(nil, nonce, sealed[sha256.Size:], nil)
	return items
}

// escortKeys are those of one stream that have been read.
type escortKeys map[memory.Time]escortKey

// open gives an escort its Items, or none if its backup has been deleted.
func (keys escortKeys) open(b Bucket, stream uint64, e *Escort) (err error) {
	key, known := keys[e.Backup]
	if !known {
		if key, err = readEscortKey(b, escortKeyName(e.Backup, stream)); err != nil {
			return err
		}
		keys[e.Backup] = key
	}
	e.Items, e.Sealed = key.open(e.Sealed), nil
	return nil
}

func appendRecord(items []byte, place memory.Hash, record barrier.Carried) []byte {
	it := itemOf(record)
	it.place = place
	return codec.Append(items, &it)
}
