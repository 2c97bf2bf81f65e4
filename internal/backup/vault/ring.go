package vault

import (
	"encoding/binary"
	"slices"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/wire"
)

// A ring is the keys of a target. A plain target's is empty. The lineage's box holds:
//
//	the count of data keys | their secrets | the lineage
type ring struct {
	operator Key
	data     Keys // the last encrypts
}

func (r *ring) encrypts() bool { return r != nil && len(r.data) > 0 }

func (r *ring) ids() wire.TargetKeys {
	if !r.encrypts() {
		return wire.TargetKeys{}
	}
	return wire.TargetKeys{Operator: r.operator.String(), Data: r.data[len(r.data)-1].String()}
}

func (r *ring) seal(name string, content []byte, random func([]byte)) []byte {
	switch {
	case !r.encrypts():
		return content
	case name != backup.LineageName:
		return r.data[len(r.data)-1].seal(name, content, random)
	}
	keys := binary.BigEndian.AppendUint32(nil, uint32(len(r.data)))
	for _, k := range r.data {
		keys = append(keys, k.secret[:]...)
	}
	return r.operator.seal(name, append(keys, content...), random)
}

// splitRing takes the content of an authentic lineage.
func splitRing(operator Key, content []byte) (_ *ring, lineage []byte) {
	r, end := &ring{operator: operator}, 4+keyBytes*int(binary.BigEndian.Uint32(content))
	for secret := range slices.Chunk(content[4:end], keyBytes) {
		r.data = append(r.data, keyOf(secret))
	}
	return r, content[end:]
}
