package backup

import (
	"errors"

	"github.com/lanternway/lethe/internal/wire"
)

// A restore brings back the API keys that the last cluster had at its end, whichever backup it loads. Each stream keeps
// them in one object, whose revision only rises. A revocation is confirmed as an erase is: once most voters have it at
// the target, and no restore had claimed that by then. In any doubt a restore brings back no key.

func apiKeysName(stream uint64) string { return streamPrefix(stream) + "api-keys" }

// SaveAPIKeys is a voter's share of a revocation.
func SaveAPIKeys(b Bucket, e *wire.Task) error {
	err := checkOwner(b, e.Stream)
	if err == nil {
		_, err = saveAPIKeys(b, e.Stream, e.APIKeys)
	}
	return err
}

// saveAPIKeys returns the revision that no restore can fall behind.
func saveAPIKeys(b Bucket, stream uint64, keys *wire.Keys) (uint64, error) {
	if keys == nil {
		return 0, nil
	}
	name := apiKeysName(stream)
	raise := func(saved *wire.SavedKeys) error {
		if keys.Revision > saved.Revision {
			*saved = wire.SavedKeys{Keys: *keys}
		}
		return nil
	}
	err := onReserve(b, func() error { return update(b, name, raise) })
	if errors.Is(err, ErrDamaged) {
		err = replaceDamaged(b, name, wire.SavedKeys{Keys: *keys})
	}
	if err == nil {
		err = checkOwner(b, stream)
	}
	if err != nil {
		return 0, err
	}
	return keys.Revision, nil
}

func replaceDamaged(b Bucket, name string, value any) error {
	found, err := b.Get(name)
	if err != nil {
		return err
	}
	if _, err := unpack(name, found[0]); !errors.Is(err, ErrDamaged) {
		return ErrChanged
	}
	return b.Swap(name, found[0], pack(name, wire.JSON(value)))
}

// inheritAPIKeys is for a stream that has claimed the target, and has yet to replace the pulse of the one before.
// It leaves them as its own at revision zero, for its next try and for the next restore.
func inheritAPIKeys(b Bucket, stream, after uint64) (*wire.SavedKeys, error) {
	name := apiKeysName(stream)
	inherited, err := getOne[wire.SavedKeys](b, name)
	if !errors.Is(err, ErrMissing) {
		return orLost(inherited, err)
	}
	keys, err := lastAPIKeys(b, after)
	if err != nil || !keys.Lost && len(keys.Live) == 0 {
		return nil, err
	}
	keys.Revision = 0
	return keys, b.Swap(name, nil, pack(name, wire.JSON(keys)))
}

// APIKeys returns those that a restore would bring back.
func APIKeys(b Bucket, plan *wire.RestorePlan) (*wire.SavedKeys, error) {
	return lastAPIKeys(b, plan.After)
}

// lastAPIKeys reads the pulse first, since that says how far the keys had come by then.
func lastAPIKeys(b Bucket, stream uint64) (*wire.SavedKeys, error) {
	last, err := getOne[pulse](b, pulseName)
	if err != nil && !unusable(err) {
		return nil, err
	}
	keys, err := getOrZero[wire.SavedKeys](b, apiKeysName(stream))
	if err == nil && last.Stream == stream && keys.Revision < last.KeysSaved {
		err = ErrDamaged
	}
	return orLost(keys, err)
}

func orLost(keys wire.SavedKeys, err error) (*wire.SavedKeys, error) {
	if errors.Is(err, ErrDamaged) {
		return &wire.SavedKeys{Lost: true}, nil
	}
	return &keys, err
}
