package attest

import (
	"encoding/base64"
	"errors"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func name(owner, key string, labels ...string) *memory.Name {
	return &memory.Name{Owner: owner, Namespace: memory.NewNamespace(labels...), Key: key}
}

func TestAProofHoldsOnlyForItsKeyAndItsErase(t *testing.T) {
	signer, stranger := NewSigner(wire.SigningKey{1}), NewSigner(wire.SigningKey{2})
	keys, erased := wire.JSON(map[string]any{"keys": wire.ReceiptKeys{signer.Public}}), name("ana", "k", "notes")
	said := wire.Statement{State: "erased", Epoch: 7, ErasedAt: 1e15, Salt: memory.Hash{3}}
	unnamed, _ := signer.Sign(&said)
	said.Scope, said.Subject = wire.Subject(said.Salt, *erased)
	proof, _ := signer.Sign(&said)
	if got, err := Verify(proof+"\r\n", keys, erased); err != nil || *got != said {
		t.Fatalf("got %+v and %v", got, err)
	}
	refused := func(why, proof string, keys []byte, erased *memory.Name) {
		t.Helper()
		if _, err := Verify(proof, keys, erased); !errors.Is(err, memory.InvalidProof) || !strings.Contains(err.Error(), why) {
			t.Errorf("got %v, want %q", err, why)
		}
	}
	for _, other := range []*memory.Name{name("ana", ""), name("bo", "k", "notes"), name("ana", "", "notes", "k"), name("an", "k", "anotes"), {}} {
		refused("another erase", proof, keys, other)
	}
	refused("does not say", unnamed, keys, erased)
	refused("Key Set", proof, []byte(`{}`), nil)

	// Base64 decoders pass over line breaks, and the spare bits of a last character.
	last := len(proof) - 1
	refused("altered", proof[:last]+string(proof[last]+1), keys, nil)
	refused("altered", proof[:last]+"\n"+proof[last:], keys, nil)

	foreign, _ := stranger.Sign(&said)
	refused("not among", foreign, keys, nil)
	stranger.Public = signer.Public
	forged, _ := stranger.Sign(&said)
	refused("forged", forged, keys, nil)
	parts, encode := strings.Split(proof, "."), base64.RawURLEncoding.EncodeToString
	said.State = "purged"
	refused("altered", parts[0]+"."+encode(wire.JSON(said))+"."+parts[2], keys, nil)
	refused("not a proof", encode([]byte(`{"alg":"none","typ":"lethe-receipt"}`))+"."+parts[1]+".", keys, nil)
}

func BenchmarkSign(b *testing.B) {
	signer, said := NewSigner(wire.SigningKey{1}), &wire.Statement{Salt: memory.Hash{1}, Subject: memory.Hash{1}}
	for b.Loop() {
		if _, err := signer.Sign(said); err != nil {
			b.Fatal(err)
		}
	}
}
