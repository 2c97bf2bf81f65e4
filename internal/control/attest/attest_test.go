package attest_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/attest"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAProofHoldsOnlyAsSignedAndOnlyForItsErase(t *testing.T) {
	key, other := bytes.Repeat([]byte{1}, wire.SigningKeyBytes), bytes.Repeat([]byte{2}, wire.SigningKeyBytes)
	keys := wire.ProofKeys{attest.PublicKey(other), attest.PublicKey(key)}
	erased := memory.Name{Owner: "ana", Namespace: memory.NewNamespace("notes"), Key: "k"}
	statement := wire.Statement{State: "erased", Epoch: 3, Salt: memory.Hash{9}}
	statement.Scope, statement.Subject = wire.Subject(statement.Salt, erased)
	proof := attest.Sign(key, wire.JSON(statement))
	if got, err := attest.Verify(proof[:40]+"\r\n "+proof[40:]+"\r\n", keys, &erased); err != nil || got.Epoch != 3 {
		t.Fatalf("got %v, %v", got, err)
	}
	if _, err := attest.Verify(proof, keys[:1], nil); err == nil {
		t.Error("it holds without its key")
	}
	for i := range proof {
		for _, altered := range []string{proof[:i] + "A" + proof[i+1:], proof[:i]} {
			if _, err := attest.Verify(altered, keys, nil); err == nil && altered != proof {
				t.Errorf("%q holds", altered)
			}
		}
	}
	for _, name := range []memory.Name{
		{Owner: "ana"}, {Owner: "ana", Namespace: memory.NewNamespace("notes", "k")}, {Owner: "ananotes", Key: "k"}, {Owner: "bo", Namespace: erased.Namespace, Key: "k"},
	} {
		if _, err := attest.Verify(proof, keys, &name); err == nil {
			t.Errorf("it holds for %v", name)
		}
	}
}

func TestAProofThatWasPassedOnHoldsOrGetsTheTrueCause(t *testing.T) {
	key := bytes.Repeat([]byte{1}, wire.SigningKeyBytes)
	proof := attest.Sign(key, wire.JSON(wire.Statement{State: "erased"}))
	wrapped := func(lineBreak string) string { return proof[:20] + lineBreak + proof[20:90] + lineBreak + proof[90:] }
	for text, cause := range map[string]string{
		`"` + proof + `"`: "", `{"proof": "` + proof + `"}`: "", wrapped("=\r\n"): "", wrapped("\u200b"): "",
		"Dear Sir. Here it is:\n> " + wrapped("\n> > ") + "\n\nRegards, A. N.": "",

		proof[:len(proof)-1]: "cut short", proof + "\n" + proof: "several", proof[:50] + proof[54:]: "damaged", "a.b.c": "not a proof",
	} {
		_, err := attest.Verify(text, wire.ProofKeys{attest.PublicKey(key)}, nil)
		if (err != nil) != (cause != "") || err != nil && !strings.Contains(err.Error(), cause) {
			t.Errorf("%q got %v", text, err)
		}
	}
}
