package main

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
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
	term.expect(1, eraseList+tenant, "a:7\terased\t", "a:8\tempty\t", "b:1\tfailed\tforbidden", "Erased 255 owners", "first 200 of the 401", "--skip 200")
	term.expect(0, eraseList+" --skip 200"+admin, "b:1\tempty", "a:400\tempty", "Erased 201 owners")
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
	term.expect(0, "lethe erase --owner-prefix acme: --all", "acme:ana\terased", "Erased 2 owners")
	term.expect(1, "lethe erase --owner-prefix acme: --all", "check the spelling")
	term.expect(1, "lethe put -o acme:bo -k k --ttl 1d --text tea", "owner_closed")
	term.expect(0, "lethe get -o acme2:cy -k k && lethe get -o di -k k", "tea")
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

func TestATenantsEraseFailsIfACommitTakesItsNamesMeanwhile(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	term.expect(0, "for o in $(seq -f old:%g 12); do lethe put -o $o -k k --ttl 1d --text tea --protocol-version 2; done")
	term.expect(0, `lethe migrate start out --version 2 --from '{"owner":"old:{id}"}' --to '{"owner":"new:{id}"}' --wait && lethe floor raise 2 --wait`)

	gateway, err := url.Parse(term.cluster.Endpoint())
	if err != nil {
		t.Fatal(err)
	}
	forward := httputil.NewSingleHostReverseProxy(gateway)
	commit := sync.OnceValue(term.command(filepath.Join(term.dir, "lethe"), "migrate", "commit", "out", "--wait").Run)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathErase && commit() != nil {
			t.Error(commit())
		}
		forward.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	term.expect(1, "lethe erase --owner-prefix old: --all --protocol-version 2 --endpoint "+proxy.URL, "only in part", `use "new:`)
	term.expect(0, "lethe erase --owner-prefix new: --all --protocol-version 2", "\terased")
}
