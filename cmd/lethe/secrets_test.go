package main

import (
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/certs"
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/wire"
)

// planted is in every name and value that the test sends. In its requests, @ stands for it.
const planted = "xyzzy"

// A confidant is a cluster that is told secrets.
type confidant struct {
	t       *testing.T
	cluster *dev.Cluster
	trust   *certs.Bundle
	web     *http.Client
	keys    []string // the first has every role
}

func (c *confidant) send(method, path, body string, headers ...string) gjson.Result {
	plant := strings.NewReplacer("@", planted).Replace
	all := []string{"Authorization: Bearer " + c.keys[0], "Lethe-Owner: " + planted, "User-Agent: " + planted}
	for _, header := range headers {
		all = append(all, plant(header))
	}
	return gjson.Parse(request(c.t, c.web, method, c.cluster.Endpoint()+plant(path), plant(body), all...))
}

// expect posts until the reply has the text at a gjson path.
func (c *confidant) expect(at, want, path, body string, headers ...string) (reply gjson.Result) {
	c.t.Helper()
	devtest.Eventually(c.t, func() error {
		if reply = c.send(http.MethodPost, path, body, headers...); reply.Get(at).String() != want || !reply.IsObject() {
			return fmt.Errorf("%s %s: %s", path, body, reply.Raw)
		}
		return nil
	})
	return reply
}

func (c *confidant) gets(code memory.Code, path, body string, headers ...string) gjson.Result {
	c.t.Helper()
	return c.expect("error.code", string(code), path, body, headers...)
}

func (c *confidant) newKey(spec string) string {
	key := c.gets("", api.PathKeyCreate, spec).Get("key").Str
	c.keys = append(c.keys, key)
	return "Authorization: Bearer " + key
}

const (
	secretName = `"owner": "@", "namespace": ["notes", "@"], "key": "@"`
	secretPut  = `{` + secretName + `, "value": {"@": "@"}, "embedding": [1, 2], "ttl_seconds": 600`
)

func TestNoSecretReachesALogAMetricOrTheAuditTrail(t *testing.T) {
	t.Parallel()
	backupKey, keyFile := strings.Repeat("5a", 32), filepath.Join(t.TempDir(), "backup.key")
	if err := os.WriteFile(keyFile, []byte(backupKey), 0o600); err != nil {
		t.Fatal(err)
	}
	cluster := devtest.Start(t, dev.Config{
		Shards: 2, Gateways: 1, Secure: true, Lease: 2 * time.Second,
		NodeArgs:    func(wire.NodeID) []string { return []string{"--metrics-listen=127.0.0.1:0", "--backup-key=" + keyFile} },
		GatewayArgs: []string{"--default-ttl=1h", "--langgraph-owner={owner}", "--mcp-forget-all"},
	})
	bundle, err := certs.Load(cluster.Certs("ca.crt"))
	if err != nil {
		t.Fatal(err)
	}
	key, err := cluster.NewKey(devtest.Context(t))
	if err != nil {
		t.Fatal(err)
	}
	c := &confidant{t, cluster, bundle, &http.Client{Transport: &http.Transport{TLSClientConfig: bundle.ToGateways()}}, []string{key}}
	c.gets("", api.PathBackupsSet, fmt.Sprintf(`{"location": %q}`, t.TempDir()))
	c.useEveryDoor()
	c.misuseEveryRoute()
	c.earnRefusals()
	c.changeTheCluster()
	records := c.records()
	c.failTheCluster()
	records["the gateway's metrics"] = c.scrape(c.web, cluster.Endpoint())
	for _, p := range cluster.Processes() {
		records[p.Name+"'s log"] = c.log(p)
	}

	secrets := []string{planted, backupKey, hex.EncodeToString([]byte(planted)), strings.Trim(fmt.Sprintf("%d", []byte(planted)), "[]")}
	for _, key := range c.keys {
		credential := wire.ParseCredential(key)
		secrets = append(secrets, key[strings.LastIndex(key, "_")+1:], credential.Digest().String())
	}
	for where, text := range records {
		if text == "" {
			t.Errorf("%s is empty", where)
		}
		for line := range strings.Lines(text) {
			if slices.ContainsFunc(secrets, func(secret string) bool { return strings.Contains(line, secret) }) {
				t.Errorf("%s has a secret: %.1000s", where, line)
			}
		}
	}
}

func (c *confidant) useEveryDoor() {
	c.gets("", api.PathPut, secretPut+`}`, "Idempotency-Key: @")
	c.expect("memory.key", planted, api.PathGet, `{`+secretName+`}`)
	c.expect("memories.#", "1", api.PathList, `{"owner": "@", "filter": {"@": "@"}}`)
	c.expect("memories.#", "1", api.PathSearch, `{"owner": "@", "query": "@", "embedding": [1, 2]}`)
	c.gets("", api.PathNamespaces, `{"owner": "@", "suffix": ["@"]}`)
	c.gets("", api.PathOwners, `{}`)
	c.gets("", api.PathTouch, `{`+secretName+`, "ttl_seconds": 700}`)
	c.gets("", api.PathBatch, `{"owner": "@", "operations": [{"put": {"key": "@", "value": "@", "ttl_seconds": 0.1}}, {"list": {}}]}`)

	const item = `{"namespace": ["@", "@"], "key": "@"`
	c.send(http.MethodPut, api.PathItems, item+`, "value": {"@": "@"}}`)
	if found := c.send(http.MethodGet, api.PathItems+"?namespace=@.@&key=@&refresh_ttl=true", ""); found.Get("key").Str != planted {
		c.t.Errorf("the item is %s", found.Raw)
	}
	c.gets("", api.PathItemSearch, `{"namespace_prefix": ["@"], "query": "@"}`)
	c.gets("", api.PathItemNamespaces, `{"prefix": ["@"]}`)
	c.send(http.MethodDelete, api.PathItems, item+`}`)
	c.send(http.MethodPut, api.PathItems, item+`, "value": {"@": "@"}}`) // like a retry that an erase has overtaken

	for _, call := range []string{
		`"save_memory", "arguments": {"key": "m@", "text": "@"}`, `"search_memories", "arguments": {"query": "@"}`,
		`"get_memory", "arguments": {"key": "m@"}`, `"forget_memory", "arguments": {"key": "m@"}`,
	} {
		c.expect("result.isError", "", "/mcp", `{"jsonrpc": "2.0", "id": "@", "method": "tools/call", "params": {"name": `+call+`}}`)
	}
	for _, message := range []string{`"@"`, `"tools/call", "params": {"name": "@"}`, `"tools/call", "params": {"name": "get_memory", "arguments": {"@": "@"}}`} {
		c.send(http.MethodPost, "/mcp", `{"jsonrpc": "2.0", "id": 1, "method": `+message+`}`)
	}

	direct := devtest.Dial(c.t, c.cluster, client.Options{TLS: c.cluster.Certs("ca.crt"), APIKey: c.keys[0]})
	put := client.PutRequest{Owner: planted, Key: planted, Value: []byte(`"` + planted + `"`), Lifetime: client.Lifetime{UntilErased: true}}
	if _, err := direct.Put(devtest.Context(c.t), put); err != nil {
		c.t.Fatal(err)
	}
}

func (c *confidant) misuseEveryRoute() {
	paths := []string{"/@", "/console/@"}
	for path := range c.send(http.MethodGet, "/openapi.json", "").Get("paths").ForEach {
		paths = append(paths, path.Str)
	}
	for _, path := range paths {
		for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut, planted} {
			for _, body := range []string{`@`, `{"@": "@"}`, `{"owner": ["@"]}`, `{"owner": "@", "cursor": "@"}`, `{"receipt": "@"}`} {
				c.send(method, path+"?@=@", body)
			}
		}
	}
	for _, header := range []string{"Authorization", "Origin", api.HeaderVersion, api.HeaderNotAfter, api.HeaderValidFor, "Content-Type"} {
		c.send(http.MethodPost, api.PathPut, secretPut+`}`, header+": @")
		c.send(http.MethodPost, "/mcp", `{}`, header+": @")
	}

	// The wrong protocol, with TLS and without.
	stray := fmt.Sprintf("GET /%s HTTP/1.1\r\n%[1]s %s\r\n\r\n", planted, c.keys[0])
	for _, p := range c.cluster.Processes() {
		request(c.t, c.web, http.MethodGet, "https://"+p.Address+"/"+planted, "")
		if conn, err := net.Dial("tcp", p.Address); err == nil {
			_, _ = io.WriteString(conn, stray)
			_, _ = conn.Read(make([]byte, 1))
			conn.Close()
		}
	}
	nodes, _ := certs.Load(c.cluster.Certs("node"))
	pool := transport.NewPool()
	defer pool.Close()
	pool.TLS = nodes.ToNodes()
	for kind := range byte(8) {
		frame, answered := append([]byte{kind}, `{"`+planted+`": `+stray...), make(chan struct{})
		if pool.Send(c.cluster.Nodes[0].Address, frame); wire.Kind(kind) != wire.PeerFrame {
			pool.Call(c.cluster.Nodes[0].Address, frame, func([]byte, error) { close(answered) })
			<-answered
		}
	}
}

func (c *confidant) earnRefusals() {
	c.gets(memory.ExpiryRequired, api.PathPut, `{`+secretName+`, "value": "@"}`)
	c.gets(memory.TooLarge, api.PathGet, `{"owner": "@", "key": "`+strings.Repeat("@", 1000)+`"}`)
	c.gets(memory.InvalidRequest, api.PathList, `{"owner": "@", "filter": {"@": {"$@": "@"}}}`)
	c.gets(memory.NotFound, api.PathTouch, `{"owner": "@", "key": "no @", "ttl_seconds": 1}`)
	c.gets(memory.RevisionMismatch, api.PathPut, secretPut+`, "if_revision": 0}`)
	c.gets(memory.StaleEpoch, api.PathPut, secretPut+`, "if_epoch": 0}`)
	c.gets(memory.Conflict, api.PathPut, secretPut+`, "index": false}`, "Idempotency-Key: @")
	c.gets(memory.Unauthenticated, api.PathPut, secretPut+`}`, "Authorization: Bearer "+c.keys[0]+"0")
	confined := c.newKey(`{"name": "one user's", "roles": ["read"], "owner": "@", "rate": 1}`)
	c.gets(memory.Forbidden, api.PathGet, `{"owner": "other @", "key": "@"}`, confined)
	c.gets(memory.Overloaded, api.PathGet, `{`+secretName+`}`, confined)
	c.gets(memory.InvalidRequest, api.PathKeyCreate, `{"name": "bad", "roles": ["admin"], "owner_prefix": "@"}`)
	c.send(http.MethodPost, api.PathKeyRevoke, `{"id": "`+c.keys[1]+`"}`) // the key, in place of its id
}

// changeTheCluster has migrations, a floor, a backup and erases pass over the secrets.
func (c *confidant) changeTheCluster() {
	const v2 = api.HeaderVersion + ": 2"
	c.gets("", api.PathPut, `{"owner": "@", "namespace": ["clash"], "key": "@", "value": {"a": "@", "b": "@"}, "ttl_seconds": 600}`)
	c.gets("", api.PathPut, `{"owner": "@", "namespace": ["old"], "key": "@", "value": "@", "ttl_seconds": 600}`)
	c.gets("", api.PathMigrationStart, `{"name": "move", "version": 2, "from": {"namespace": ["old"]}, "to": {"namespace": ["new"]}}`)
	c.expect("state", "moved", api.PathMigrationGet, `{"name": "move"}`)
	c.send(http.MethodPost, api.PathMigrationCommit, `{"name": "move"}`)
	c.expect("state", "raised", api.PathFloorRaise, `{"fleet": "app", "version": 2, "evict": true}`, v2)
	c.gets(memory.BelowFloor, api.PathGet, `{`+secretName+`}`)
	c.expect("state", "committed", api.PathMigrationCommit, `{"name": "move"}`, v2)
	c.gets(memory.NameRetired, api.PathGet, `{"owner": "@", "namespace": ["old"], "key": "@"}`, v2)
	c.gets("", api.PathMigrationStart, `{"name": "clash", "version": 3, "from": {"namespace": ["clash"]}, "to": {"namespace": ["calm"]}, "fields": {"a": "b"}}`, v2)
	c.expect("state", "refused", api.PathMigrationGet, `{"name": "clash"}`, v2)
	c.gets("", api.PathBackupsTake, `{}`, v2)
	c.gets("", api.PathErase, `{"owner": "@", "scope": "namespace", "namespace": ["notes", "@"]}`, v2)
	c.gets("", api.PathReceipt, `{"receipt": `+c.gets("", api.PathErase, `{"owner": "@", "scope": "owner", "close": false}`, v2).Get("receipt").Raw+`}`, v2)
}

func (c *confidant) failTheCluster() {
	c.cluster.Nodes[0].Kill()
	c.cluster.Nodes[1].Kill()
	soon := api.HeaderNotAfter + ": " + time.Now().Add(time.Second).Format(time.RFC3339Nano)
	if reply := c.send(http.MethodPost, api.PathPut, secretPut+`}`, api.HeaderVersion+": 2", soon); !reply.Get("error").Exists() {
		c.t.Errorf("a minority answered %s", reply.Raw)
	}
}

func (c *confidant) scrape(web *http.Client, url string) string {
	text := request(c.t, web, http.MethodGet, url+"/metrics", "", "Accept: text/plain")
	if !strings.Contains(text, "lethe_") {
		c.t.Errorf("%s: %s", url, text)
	}
	return text
}

func (c *confidant) log(p *dev.Process) string {
	text, _ := os.ReadFile(p.LogPath)
	return string(text)
}

// records returns what can be had only while the nodes are up.
func (c *confidant) records() map[string]string {
	records := map[string]string{
		"the audit trail": c.gets("", api.PathAudit, `{}`).Get("entries").Raw,
		"the status":      c.gets("", api.PathStatus, `{}`).Raw,
	}
	for _, p := range c.cluster.Nodes {
		address := regexp.MustCompile(`serving metrics.* address=(\S+)`).FindStringSubmatch(c.log(p))[1]
		records[p.Name+"'s metrics"] = c.scrape(&http.Client{Transport: &http.Transport{TLSClientConfig: c.trust.ToNodes()}}, "https://"+address)
	}
	return records
}

func TestCommandsTakeNoMoreOfAKeyThanTheyNeed(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	const first = "lethe key create root --roles admin"
	const start = `lethe migrate start m --version 2 --from '{"namespace": ["old"]}' --to '{"namespace": ["new"]}'`
	term.expect(1, "lethe put -o ana -n new -k 1 --ttl 1h 1 && "+start, "1 collision")
	admin := "LETHE_API_KEY=" + strings.TrimSpace(term.expect(0, first).stdout) + " "
	devtest.Eventually(t, func() error {
		if got := term.exec("", "bash", "-c", admin+"lethe migrate show m"); got.code != 0 || !strings.Contains(got.stderr, "may also read") {
			return fmt.Errorf("%+v", got)
		}
		return nil
	})

	next := devtest.Start(t, dev.Config{Nodes: 1, Shards: 1, Secure: true})
	term.expect(1, admin+first+" --nodes "+next.Addresses()[0]+" --tls "+next.Certs("ca.crt"))
	term.expect(0, admin+first+" --nodes "+next.Addresses()[0]+" --tls "+next.Certs("node"))
}
