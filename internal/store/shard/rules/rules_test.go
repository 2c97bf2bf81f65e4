package rules_test

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

func amend(t *testing.T, r *rules.Rules, change func(*rules.Rules)) *rules.Rules {
	amended, err := r.Amend(1, 1, change)
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
	return amended
}

func retireNotes(r *rules.Rules) {
	m := wire.Migration{Name: "facts", Version: 2, From: wire.Pattern{Namespace: &[]string{"notes"}}, To: wire.Pattern{Namespace: &[]string{"facts"}}}
	r.Fences.Store.Version, r.Keys = memory.StoreVersion, 2
	r.Migration, r.Renames = &m, []wire.Rename{{Migration: m, State: wire.NewNames}}
}

var note = memory.Name{Owner: "ana", Namespace: memory.NewNamespace("notes"), Key: "k"}

func TestAnAmendmentLeavesTheEarlierRulesAlone(t *testing.T) {
	before := amend(t, nil, func(r *rules.Rules) { r.Range = wire.Everywhere })
	after := amend(t, before, retireNotes)
	for r, want := range map[*rules.Rules]bool{before: false, after: true} {
		if got := [...]bool{r.CheckName(note) != nil, r.AdmitKeys(1) != nil, r.CheckNeeds(memory.StoreVersion) == nil}; got != [...]bool{want, want, want} {
			t.Errorf("retired, revoked and fenced are %v, want all %v", got, want)
		}
	}
}

func TestStoredRulesMeanTheSame(t *testing.T) {
	var r rules.Rules
	if err := errors.Join(json.Unmarshal(wire.JSON(amend(t, nil, retireNotes)), &r), r.Resume(memkv.New().Snapshot(), 1, 1)); err != nil {
		t.Fatal(err)
	}
	if refusal := r.CheckName(note); refusal == nil || refusal.Code != memory.NameRetired {
		t.Errorf("the retired name gets %v", refusal)
	}
	if r.CheckBinary(1, memory.StoreVersion) != nil || r.CheckBinary(1, memory.StoreVersion-1) == nil {
		t.Error("it is not just the binaries below the fence that are refused")
	}
}
