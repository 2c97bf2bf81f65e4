package main

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternway/lethe/internal/edge/api"
)

func TestAListIsErasedOnlyIfAllOfItCanBeReadAndSaysWhereToGoOn(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	term.expect(0, "lethe put -o a:7 -k k --ttl 1d --text tea")
	term.expect(1, `printf 'a:7\nbo,2\n' | lethe erase --all --owners -`, "line 2", "Nothing was erased")
	term.expect(1, `printf '\n' | lethe erase --all --owners -`, "nobody")
	term.expect(1, `printf 'a:7\nbo\n' | lethe erase --all --owners - --reference 'for Bo'`, "owner's name")
	term.expect(0, `printf '\xef\xbb\xbfa:7\r\n' | lethe erase --all --owners - --dry-run`, "a:7\n", "would erase 1 owner")
	term.expect(0, "lethe get -o a:7 -k k", "tea")

	admin := " --api-key " + strings.TrimSpace(term.expect(0, "lethe key create root --roles admin,erase").stdout)
	tenant := " --api-key " + strings.TrimSpace(term.expect(0, "lethe key create a --roles erase --owner-prefix a:"+admin).stdout)
	const eraseList = "(seq -f a:%g 200; echo b:1; seq -f a:%g 201 400) | lethe erase --all --owners - --reference T-9"
	term.expect(1, eraseList+" --keep-open"+tenant, "a:7\terased\t", "a:8\tempty\t", "b:1\tfailed\tforbidden", "Erased 255 owners", "146 owners have no receipt", "--owners ./owners-left-")
	term.expect(0, "lethe erase --all --keep-open --reference T-9 --owners owners-left-*"+admin, "b:1\tempty", "a:400\tempty", "Erased 146 owners")
	term.expect(0, "lethe erasures"+admin+" | grep -c T-9", "401")
	term.expect(0, "lethe erasures"+admin+" | grep T-9 | cut -f2 | sort -u | wc -l", "401")
}

func TestATenantIsErasedByItsPrefixAndNobodyElse(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	term.expect(0, "for o in acme:ana acme:bo acme2:cy di; do lethe put -o $o -k k --ttl 1d --text tea; done")
	for _, flags := range []string{"--owner-prefix acme --all", "--owner-prefix '' --all", "--owner-prefix acme:", "--owner-prefix acme: -k k", "--owner-prefix acme: -o di --all"} {
		term.expect(2, "lethe erase "+flags)
	}
	term.expect(0, "lethe erase --owner-prefix acme: --all --dry-run", "acme:bo\n", "would erase 2 owners")
	term.expect(0, "lethe erase --owner-prefix acme: --all", "acme:ana\terased", "Erased 2 owners", "no live memory is not closed")
	term.expect(1, "lethe erase --owner-prefix acme: --all", "check the spelling")
	term.expect(1, "lethe put -o acme:bo -k k --ttl 1d --text tea", "owner_closed")
	term.expect(0, "lethe get -o acme2:cy -k k && lethe get -o di -k k", "tea")
}

func TestAClearingTakesEachOwnerOnce(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	term.expect(0, `printf 'a:1\na:1\n' | lethe erase --all --keep-open --owners -`, "Erased 1 owner.")
	term.expect(0, fillTenant)
	talk := "for o in $(lethe erase --all --dry-run --owner-prefix acme: | cat - owners | sort | uniq -u); do lethe put -o $o -k new --ttl 1d 1; done"
	term.expect(0, "lethe erase --all --keep-open --owner-prefix acme:"+term.interposed(api.PathErase, 129, talk), "Erased 130 owners")
	term.expect(0, "lethe export", "Exported 128 memories")
}

const fillTenant = `seq -f acme:%g 130 | tee owners | sed 's/.*/{"owner":"&","namespace":[],"key":"k","value":1,"ttl_seconds":3600}/' | lethe import -`

func TestOwnersWhoAreErasedWithoutAReceiptAreLeftForTheNextRun(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	term.expect(0, fillTenant)
	term.expect(1, "lethe erase --all --owner-prefix acme: 1< owners", "130 owners have no receipt, though 128 of them may be erased")
	term.expect(0, "lethe erase --all --owners owners-left-* | cut -f1 | sort | cmp - <(sort owners)")
}

func TestATenantsEraseTakesAnOwnerByEitherNameOfAnOpenRekey(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	term.expect(0, "for o in old:ana old:bo new:cy old:x:di; do lethe put -o $o -k k --ttl 1d --text tea; done")
	term.expect(0, `lethe migrate start in --version 2 --from '{"owner":"old:{id}"}' --to '{"owner":"new:in:{id}"}' --wait`)
	term.expect(0, "lethe erase --owner-prefix old:x: --all --protocol-version 2", "old:x:di\terased", "Erased 1 owner")
	term.expect(0, "lethe erase --owner-prefix new: --all", "new:cy\terased", "new:in:ana\terased", "Erased 3 owners")
	term.expect(0, "lethe stats -o old:bo", "0 memories")
}

// interposed returns the flag of an endpoint that runs a command before the nth call of a path, and holds later ones until then.
func (term *terminal) interposed(path string, nth int32, command string) string {
	gateway, err := url.Parse(term.cluster.Endpoint())
	if err != nil {
		term.t.Fatal(err)
	}
	forward := httputil.NewSingleHostReverseProxy(gateway)
	run := sync.OnceValue(term.command("bash", "-c", command).Run)
	var calls atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == path && calls.Add(1) >= nth && run() != nil {
			term.t.Errorf("%s: %v", command, run())
		}
		forward.ServeHTTP(w, r)
	}))
	term.t.Cleanup(proxy.Close)
	return " --endpoint " + proxy.URL
}

// rekeyedTenant has 24 owners that stay in acme:, and 12 with an open re-key. Its new names need version 2.
func rekeyedTenant(t *testing.T, from, to string) *terminal {
	term := newTerminal(t)
	term.expect(0, "for o in $(seq -f acme:us:%g 24; seq -f "+from+"%g 12); do lethe put -o $o -k k --ttl 1d --text tea; done")
	term.expect(0, `lethe migrate start move --version 2 --from '{"owner":"`+from+`{id}"}' --to '{"owner":"`+to+`{id}"}' --wait`)
	return term
}

const commitMove = "lethe floor raise 2 --wait && lethe migrate commit move --wait"

func TestATenantsEraseFailsIfARekeyTakesSomeOfItsOwnersMeanwhile(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ from, to, meanwhile, version string }{
		"commit":   {"acme:eu:", "globex:", commitMove, "2"},
		"rollback": {"globex:", "acme:eu:", "lethe migrate rollback move --evict --wait", "1"},
	} {
		for _, flag := range []string{"", " --dry-run"} {
			t.Run(name+flag, func(t *testing.T) {
				t.Parallel()
				term := rekeyedTenant(t, c.from, c.to)
				erase := "lethe erase --all --protocol-version " + c.version + " --owner-prefix "
				term.expect(1, erase+"acme:"+flag+term.interposed(api.PathOwners, 2, c.meanwhile), `migration "move" may have renamed owners`)
				term.expect(0, erase+"acme:", "\terased")
				term.expect(0, erase+"globex:", "\terased")
			})
		}
	}
}

func TestATenantsEraseMissesNobodyInSilenceIfACommitComesAfterItsListing(t *testing.T) {
	t.Parallel()
	term := rekeyedTenant(t, "old:", "new:")
	term.expect(0, "lethe erase --all --protocol-version 2 --owner-prefix old:"+term.interposed(api.PathErase, 1, commitMove), "Erased 12 owners")
	term.expect(1, "lethe erase --all --protocol-version 2 --owner-prefix new:", "no owner")
	term.expect(0, "lethe export --protocol-version 2", "24 memories of 24 owners")
}

func TestATenantsEraseGoesOnBesideARekeyThatKeepsItsOwners(t *testing.T) {
	t.Parallel()
	term := rekeyedTenant(t, "acme:eu:", "acme:de:")
	term.expect(0, "lethe erase --all --protocol-version 2 --owner-prefix acme:"+term.interposed(api.PathErase, 1, commitMove), "Erased 36 owners")
	term.expect(0, "lethe export --protocol-version 2 | wc -l | grep -x 0")
}

func TestAListsEraseReachesOwnersWhoAreRenamedMeanwhile(t *testing.T) {
	t.Parallel()
	term := rekeyedTenant(t, "acme:eu:", "globex:")
	erased := term.expect(0, "seq -f acme:eu:%g 12 | lethe erase --all --protocol-version 2 --owners -"+term.interposed(api.PathErase, 1, commitMove), "Erased 12 owners")
	if strings.Contains(erased.stderr, "Warning") {
		t.Error(erased.stderr)
	}
	term.expect(1, "lethe erase --all --protocol-version 2 --owner-prefix globex:", "no owner")
	term.expect(1, "lethe put -o globex:3 -k k --ttl 1d --text tea --protocol-version 2", "owner_closed")
}
