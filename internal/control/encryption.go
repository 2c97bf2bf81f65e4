package control

import "github.com/lanternway/lethe/internal/wire"

// learnKeys comes before any shard is told of the target, so that none takes an encrypted one for plain.
func (b *backups) learnKeys(keys wire.TargetKeys) {
	if !b.isNews(keys) {
		return
	}
	b.Key = keys.Operator
	b.order(func(o *wire.BackupOrder) { o.Identity.Encrypted, o.Identity.DataKey = true, keys.Data })
}

func (b *backups) isNews(keys wire.TargetKeys) bool {
	return keys.Data != "" && keys.Data != b.Order.Identity.DataKey
}

// forgetKeys ends a rehearsal's use of another cluster's target.
func (b *backups) forgetKeys() { b.Key, b.Order.Identity = "", wire.TargetIdentity{} }
