package client

import (
	"context"
	"encoding/json"
	"errors"
	"time"
	"unicode/utf8"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
)

// The types of API keys and the audit trail.
type (
	// A Role is one kind of thing that a key may do. None implies another.
	Role = wire.Role
	// A KeySpec says what a key may do.
	KeySpec = wire.KeySpec
	// A KeyID names a key, and is no secret.
	KeyID = wire.KeyID
	// KeyStatus is a key without its secret, and how far its last change has come.
	KeyStatus = wire.KeyStatus
	// An AuditEntry is one admin action.
	AuditEntry = wire.AuditEntry
)

// The roles, and the values of KeyStatus.State.
const (
	ReadRole  = wire.ReadRole
	WriteRole = wire.WriteRole
	EraseRole = wire.EraseRole
	AdminRole = wire.AdminRole

	KeyWaiting = wire.KeyWaiting
	KeyActive  = wire.KeyActive
	KeyRevoked = wire.KeyRevoked
)

// WithKey returns a view of c whose calls are judged by this API key alone, even
// if it is empty. It is cheap, and shares c's connections, leases and fate.
func (c *Client) WithKey(key string) *Client { return c.WithCredential(wire.ParseCredential(key)) }

// WithCredential is WithKey for a gateway, which has parsed the key already.
func (c *Client) WithCredential(credential wire.Credential) *Client {
	view := *c
	view.key = &credential
	return &view
}

// CreateKey makes an API key. Only its digest leaves this process, so the secret
// cannot be shown again. The first key must be an admin's, and closes the cluster.
//
// It waits a few seconds for every shard and any backup target to have the key. If one is slow, the
// state is KeyWaiting. The secret also comes with ErrOutcomeUnknown, since the key
// may be the first, and then nothing can be done without it.
func (c *Client) CreateKey(ctx context.Context, spec KeySpec) (secret string, _ *KeyStatus, _ error) {
	// JSON would quietly turn invalid UTF-8 into some other owner.
	if !utf8.ValidString(spec.Owner) || !utf8.ValidString(spec.OwnerPrefix) {
		return "", nil, memory.Errorf(ErrInvalidRequest, "the owner or its prefix is not valid UTF-8")
	}
	if spec.BytesPerSecond != 0 { // an older leader would make the key without it
		if err := c.checkStoreFloor(ctx, memory.ByteRates, wire.ErrByteRateNeedsFloor); err != nil {
			return "", nil, err
		}
	}
	var credential wire.Credential
	host.Random(credential[:])
	status, err := c.changeKey(ctx, wire.CreateKey, &wire.Key{ID: credential.ID(), KeySpec: spec, Digest: credential.Digest()})
	switch {
	case errors.Is(err, ErrOutcomeUnknown):
		return credential.Text(), nil, memory.Errorf(ErrOutcomeUnknown, "key %s may have been made; if the list of keys shows it, revoke it and make another: %v", credential.ID(), err)
	case err != nil:
		return "", nil, err
	}
	return credential.Text(), status, nil
}

// RevokeKey ends a key. Once the state is KeyRevoked, no shard serves it and
// every reply to it has lapsed. It waits as CreateKey does, and a repeat reports on it.
func (c *Client) RevokeKey(ctx context.Context, id KeyID) (*KeyStatus, error) {
	status, err := c.changeKey(ctx, wire.RevokeKey, &wire.Key{ID: id})
	if errors.Is(err, ErrNotFound) && c.wasRevoked(ctx, id) {
		return c.Key(ctx, id)
	}
	return status, err
}

// wasRevoked tells a repeat from a mistyped id, which must not pass for a success.
func (c *Client) wasRevoked(ctx context.Context, id KeyID) bool {
	for after := uint64(0); ; {
		page, err := c.Audit(ctx, after)
		if err != nil || len(page) == 0 {
			return false
		}
		for _, entry := range page {
			var call wire.Call
			if entry.Action == wire.RevokeKey && entry.Outcome == "ok" && json.Unmarshal(entry.Details, &call) == nil && call.Key.ID == id {
				return true
			}
			after = entry.Seq
		}
	}
}

func (c *Client) changeKey(ctx context.Context, verb wire.Verb, key *wire.Key) (*KeyStatus, error) {
	reply, err := c.control(ctx, wire.Call{Verb: verb, Key: key})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 8*time.Second)
	defer cancel()
	// The change may have been that this view's key is no good any more.
	own := &Client{link: c.link}
	for reply.Key.State == KeyWaiting {
		time.Sleep(50 * time.Millisecond)
		later, err := own.control(ctx, wire.Call{Verb: wire.GetKey, Key: &wire.Key{ID: key.ID}})
		if err != nil {
			break
		}
		reply = later
	}
	return reply.Key, nil
}

// Key reports on one key. An id that is not live counts as revoked.
func (c *Client) Key(ctx context.Context, id KeyID) (*KeyStatus, error) {
	reply, err := c.control(ctx, wire.Call{Verb: wire.GetKey, Key: &wire.Key{ID: id}})
	return reply.Key, err
}

// Keys lists the live keys.
func (c *Client) Keys(ctx context.Context) ([]KeyStatus, error) {
	reply, err := c.control(ctx, wire.Call{Verb: wire.ListKeys})
	return append([]KeyStatus{}, reply.Keys...), err
}

// Audit returns up to 1,000 admin actions that follow a sequence number, oldest first.
func (c *Client) Audit(ctx context.Context, after uint64) ([]AuditEntry, error) {
	reply, err := c.control(ctx, wire.Call{Verb: wire.ListAudit, After: after})
	return append([]AuditEntry{}, reply.Audit...), err
}

// KeyDigests is for gateways, which turn strangers away before any work. It
// returns nil unless some node has keys of a later revision.
func (c *Client) KeyDigests(ctx context.Context, since uint64) (keys *wire.Keys, err error) {
	err = c.link.await(ctx, func(wake func()) *session.Call { return c.link.session.FetchKeys(since, &keys, wake).As(c.key) })
	return keys, err
}
