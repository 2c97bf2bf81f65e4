package templates

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/wire"
)

func within(prefix string, texts ...string) List {
	return List{Templates: texts, Confinement: wire.Confinement{OwnerPrefix: prefix}}
}

func ofOwner(owner string, texts ...string) List {
	return List{Templates: texts, Confinement: wire.Confinement{Owner: owner}}
}

func ofSaver(text string) List { return List{Templates: []string{text}, Saver: true} }

func TestOnlyListsOfOneKindThatShareOwnersAreRivals(t *testing.T) {
	const former, changed = "{owner}/*", "{any}/{owner}"
	for _, test := range []struct {
		a, b   List
		rivals bool
	}{
		{ofSaver(former), ofSaver(changed), true},
		{ofSaver(former), listOf(changed), false},
		{ofSaver(former), ofSaver(ByFunction), true},
		{listOf(former), ofSaver(ByFunction), false},
		{within("acme-", former), within("acme-", changed), true},
		{within("acme-", former), within("acme-eu-", changed), true},
		{within("acme-", former), ofOwner("acme-ana", changed), true},
		{within("acme-", former), listOf(changed), true},
		{within("acme-", former), within("globex-", changed), false},
		{within("acme-", former), ofOwner("acme", changed), false},
		{ofOwner("ana", former), ofOwner("anabel", changed), false},
	} {
		there, back := Registry{test.a}.Rival(test.b) != nil, Registry{test.b}.Rival(test.a) != nil
		if there != test.rivals || back != test.rivals {
			t.Errorf("%s and %s are rivals: %t, and the other way round: %t", Arguments(test.a), Arguments(test.b), there, back)
		}
	}
}

func TestATenantTakesOnlyItsOwnRoom(t *testing.T) {
	var known Registry
	add := func(list List) bool {
		grown, err := known.With(list)
		if err == nil {
			known = grown
		}
		return err == nil
	}
	for i := range 2 * roomForEachTenant.lists {
		add(within("acme-", fmt.Sprint(i, "/{owner}")))
	}
	if len(known) != roomForEachTenant.lists {
		t.Fatalf("one tenant has %d lists", len(known))
	}
	for i := range roomForTenants.lists {
		add(ofOwner(fmt.Sprint(i), "m/{owner}"))
	}
	if len(known) != roomForTenants.lists {
		t.Fatalf("all tenants have %d lists", len(known))
	}
	if !add(listOf("m/{owner}")) || len(known) != roomForEachTenant.lists+1 || !known.Has(ofOwner("new", "m/{owner}")) {
		t.Errorf("a list for all has left %d lists", len(known))
	}
}

func TestWhatAStoredNamespaceShows(t *testing.T) {
	for _, test := range []struct {
		list          List
		owner, stored string
		misses        bool
	}{
		{listOf("m/{owner}"), "coach", "m {owner} ana", false},
		{listOf("m/{any}/{owner}"), "coach", "m {owner} ana", true},
		{listOf("m/{any}/{owner}"), "coach", "m {owner}", false},
		{listOf("m/{tenant}/{user}"), "acme", "m {owner} 42", true},
		{listOf("m/{tenant}/{user}"), "acme:42", "m acme 42", false},
		{listOf("m/{owner}"), "acme:42", "m acme 42", true},
		{listOf("{owner}"), "ana", "notes today", false},
		{listOf("{owner}"), "ana", "checkpoints {owner} heads", false},
		{ofSaver("{any}/{owner}"), "ana", "m {owner}", false},
		{ofSaver("{owner}/*"), "ana", "checkpoints {owner}/trip", false},
		{ofSaver("{any}/{owner}"), "ana", "checkpoints {owner}/trip", true},
		{ofSaver(ByFunction), "ana", "checkpoints {owner}/trip", true},
		{ofSaver(ByFunction), "ana", "checkpoints ana/trip", false},
		{ofSaver("{owner}/*"), "ana", "checkpoints ana/trip", true},
		{ofSaver("{owner}/*"), "ana", "checkpoints 7f3a", false},
		{ofSaver("{tenant}/{user}/*"), "a/b:42", "checkpoints a{slash}b/42/trip", false},
	} {
		if got := Misses(test.list, test.owner, strings.Fields(test.stored)); got != test.misses {
			t.Errorf("%s misses %s of %s: %t", Arguments(test.list), test.stored, test.owner, got)
		}
	}
}
