package certs

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/io/host"
)

// LookEvery is how often a process reads its files again. A watch would miss the links that Kubernetes swaps.
const LookEvery = time.Second

// Follow calls Reload until ctx ends, by the machine's clock. After each look it calls then, unless that is nil.
func (b *Bundle) Follow(ctx context.Context, logger *slog.Logger, then func(changed bool)) {
	b.follow(ctx, logger, time.Now, then)
}

func (b *Bundle) follow(ctx context.Context, logger *slog.Logger, now func() time.Time, then func(changed bool)) {
	if b == nil {
		return
	}
	alarm := host.NewAlarm() // a ticker would add a timeout to each of the process's waits
	alarm.Run(ctx, func() {
		defer alarm.Set(LookEvery)
		wasRefusing := b.Refusal() != nil
		changed := b.Reload(now())
		if changed {
			logger.Info("loaded new certificates", "role", b.Role(), "expires", b.Expiry())
		}
		if err := b.Refusal(); err != nil && !wasRefusing {
			logger.Warn("the certificates' files have changed and cannot be used, so the former ones stay in use", "role", b.Role(), "cause", err)
		}
		if then != nil {
			then(changed)
		}
	})
}

// Reload takes the files if they have changed, and new connections then use them. They must be the same
// at two calls in a row, since a copy replaces one file after another. It is for one goroutine.
func (b *Bundle) Reload(now time.Time) (changed bool) {
	read, err := b.paths.read()
	settled := read == b.lastRead
	b.lastRead = read
	current := b.current.Load()
	if err == nil && read == current.texts {
		b.refusal.Store(nil)
		return false
	}
	if !settled {
		return false
	}
	var next *material
	if err == nil {
		next, err = b.paths.parse(read)
	}
	if err == nil {
		err = b.checkSuccessor(current, next, now)
	}
	if err != nil {
		b.refusal.Store(&err)
		return false
	}
	b.refusal.Store(nil)
	b.current.Store(next)
	return true
}

// Refusal says why the files are not the ones in use, or is nil.
func (b *Bundle) Refusal() error {
	if err := b.refusal.Load(); err != nil {
		return *err
	}
	return nil
}

// checkSuccessor refuses what would cut a running process off from the others.
func (b *Bundle) checkSuccessor(current, next *material, now time.Time) error {
	if err := next.checkWhole(); err != nil {
		return err
	}
	if next.own == nil {
		if !sharesAny(current.authorities, next.authorities) {
			return errors.New("ca.crt has none of the authorities in use; add the new one to those first")
		}
		return nil
	}
	leaf := next.own[0]
	if now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		return fmt.Errorf("the certificate is valid only from %s to %s", leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
	}
	if next.authorities == nil { // a public one
		return nil
	}
	if standingOf(leaf) != standingOf(current.own[0]) {
		return errors.New("the certificate is another role's")
	}
	if current.verifyEver(next.own) != nil {
		return errors.New("the certificate is from an authority that the cluster does not know; add that to every ca.crt first")
	}
	if next.verifyEver(current.own) != nil {
		return errors.New("ca.crt lacks the authority that other processes may still use; keep both in it until all have the new certificate")
	}
	return b.checkFloor(next.own)
}

func sharesAny(some, others chain) bool {
	return slices.ContainsFunc(some, func(one *x509.Certificate) bool { return slices.ContainsFunc(others, one.Equal) })
}
