package metrics_test

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/certs"
	"github.com/lanternway/lethe/internal/io/metrics"
	"github.com/lanternway/lethe/internal/wire"
)

// A scene is a cluster that has been through all that the metrics report on.
type scene struct {
	*testing.T
	cluster *dev.Cluster
	admin   *client.Client
	target  string // of backups
}

func newScene(t *testing.T) *scene {
	clockFile := filepath.Join(t.TempDir(), "clock")
	s := &scene{T: t, target: filepath.Join(t.TempDir(), "backups")}
	s.must(os.WriteFile(clockFile, []byte("-400ms"), 0o600))
	s.cluster = devtest.Start(t, dev.Config{Gateways: 1, Shards: 3, Lease: 2 * time.Second, NodeArgs: func(id wire.NodeID) []string {
		if id == 1 {
			return []string{"--metrics-listen=127.0.0.1:0", "--clock-file=" + clockFile}
		}
		return []string{"--metrics-listen=127.0.0.1:0"}
	}})
	s.admin = devtest.Dial(t, s.cluster, client.Options{Version: 2})
	_, err := s.admin.SetBackupTarget(devtest.Context(t), client.BackupTarget{Location: s.target})
	s.must(err)
	s.post("memories/put", 2, `{"owner": "ana", "namespace": ["a"], "key": "k", "value": 1, "ttl_seconds": 600}`)
	s.post("admin/migrations/start", 2, `{"name": "m", "version": 2, "from": {"namespace": ["a"]}, "to": {"namespace": ["b"]}}`)
	s.await(`lethe_cluster_migration_rows{stage="moved"}`, 1, 1)
	s.await(`lethe_cluster_backup_age_seconds`, 0, 600)
	s.await(`lethe_cluster_backup_failing`, 0, 0)
	return s
}

func (s *scene) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *scene) fetch(method, url string, version int, body string) string {
	request, err := http.NewRequestWithContext(devtest.Context(s), method, url, strings.NewReader(body))
	s.must(err)
	request.Header.Set("Lethe-Protocol-Version", strconv.Itoa(version))
	response, err := http.DefaultClient.Do(request)
	s.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	s.must(err)
	return string(text)
}

func (s *scene) post(route string, version int, body string) {
	s.fetch(http.MethodPost, s.cluster.Endpoint()+"/v1/"+route, version, body)
}

// targets returns where the running processes serve metrics.
func (s *scene) targets() []string {
	addresses := []string{s.cluster.Gateways[0].Address}
	for _, p := range s.cluster.Nodes {
		if p.Running() {
			addresses = append(addresses, regexp.MustCompile(`"serving metrics" address=(\S+)`).FindStringSubmatch(p.Output())[1])
		}
	}
	return addresses
}

func (s *scene) scrape() (all string) {
	for _, address := range s.targets() {
		all += s.fetch(http.MethodGet, "http://"+address+"/metrics", 1, "")
	}
	return all
}

// await waits until the value of a series that is furthest from zero lies within bounds.
func (s *scene) await(series string, low, high float64) {
	s.Helper()
	s.awaitBeside(func() {}, series, low, high)
}

// awaitBeside does some work before each look.
func (s *scene) awaitBeside(work func(), series string, low, high float64) {
	s.Helper()
	devtest.Eventually(s, func() error {
		work()
		worst := math.NaN()
		for _, match := range regexp.MustCompile(`(?m)^`+regexp.QuoteMeta(series)+` (.*)$`).FindAllStringSubmatch(s.scrape(), -1) {
			if value, _ := strconv.ParseFloat(match[1], 64); math.IsNaN(worst) || math.Abs(value) > math.Abs(worst) {
				worst = value
			}
		}
		if low <= worst && worst <= high {
			return nil
		}
		return fmt.Errorf("%s is %v, and should be from %v to %v", series, worst, low, high)
	})
}

func TestMetricsFollowTheCluster(t *testing.T) {
	s, many := newScene(t), math.Inf(1)
	ctx := devtest.Context(t)
	s.await(`lethe_node_clock_offset_seconds`, -0.6, -0.2)
	s.await(`lethe_node_request_seconds_count{kind="write"}`, 1, many)
	put := func() { s.post("memories/put", 2, `{"owner": "bo", "key": "k", "value": 1, "ttl_seconds": 60}`) }
	s.awaitBeside(put, `lethe_node_expiry_lag_seconds`, 0.001, 2) // an idle shard has no lag
	s.await(`lethe_cluster_release{signal="go"}`, 1, 1)
	s.await(`lethe_cluster_purge_lag_seconds`, 0, 0)
	s.await(`lethe_cluster_converting_shards`, 0, 0)

	old := devtest.Dial(t, s.cluster, client.Options{Version: 1})
	_, err := old.List(ctx, client.ListRequest{Owner: "ana"})
	s.must(err)
	_, err = s.admin.RaiseFloor(ctx, client.AppFleet, 2, false)
	s.must(err)
	s.await(`lethe_cluster_holdouts{fleet="app"}`, 1, 1)
	s.await(`lethe_cluster_leases{version="1"}`, 1, 1)
	s.await(`lethe_cluster_release{signal="wait"}`, 1, 1)
	s.must(old.Close())
	s.await(`lethe_cluster_floor{fleet="app"}`, 2, 2)
	s.post("memories/list", 1, `{"owner": "ana"}`)
	s.await(`lethe_node_requests_total{code="below_floor",kind="lease"}`, 1, many)
	s.await(`lethe_gateway_requests_total{code="below_floor",path="/v1/memories/list"}`, 1, 1)

	// A file in the target's place fails every write to it.
	s.must(errors.Join(os.Rename(s.target, s.target+".away"), os.WriteFile(s.target, nil, 0o600)))
	erased := make(chan struct{})
	go func() {
		_, _ = s.admin.EraseOwner(ctx, "ana") // it may give up before the target is back
		close(erased)
	}()
	s.await(`lethe_node_evidence_lag_seconds`, 0.5, many)
	s.await(`lethe_cluster_purge_lag_seconds`, 0.5, many)
	s.must(errors.Join(os.Remove(s.target), os.Rename(s.target+".away", s.target)))
	<-erased
	s.await(`lethe_node_evidence_lag_seconds`, 0, 0)

	checkNames(t, s.scrape())

	s.cluster.Nodes[2].Kill()
	s.await(`lethe_cluster_nodes{state="down"}`, 1, 1)
	s.await(`lethe_node_replica_lag_entries`, 5, many) // the control group logs every tick
}

// checkNames keeps the rules, the dashboard and the manual to the metrics that exist.
func checkNames(t *testing.T, scraped string) {
	read := func(path string) string {
		text, err := os.ReadFile("../../../" + path)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	manual := read("docs/operate/monitoring.md")
	scraped += scrapeWithTLS(t)
	for _, name := range regexp.MustCompile(`\blethe_\w+`).FindAllString(manual+read("deploy/monitoring/alerts.yml")+read("deploy/monitoring/dashboard.json"), -1) {
		if !strings.Contains(scraped, "# TYPE "+strings.TrimSuffix(name, "_bucket")+" ") {
			t.Errorf("no process exports %s", name)
		}
	}
	for _, match := range regexp.MustCompile(`# TYPE (lethe_\w+)`).FindAllStringSubmatch(scraped, -1) {
		if !strings.Contains(manual, "`"+match[1]+"`") {
			t.Errorf("docs/operate/monitoring.md lacks %s", match[1])
		}
	}
}

func TestMetricsAreNotExposedByAccident(t *testing.T) {
	t.Parallel()
	node := exec.CommandContext(devtest.Context(t), devtest.Binary(t), "node", "--id=1", "--dir", t.TempDir(), "--peers=1=127.0.0.1:1", "--metrics-listen=:0")
	if output, err := node.CombinedOutput(); err == nil || !strings.Contains(string(output), "--insecure") {
		t.Errorf("got %v and %s", err, output)
	}
}

// scrapeWithTLS returns what a process exports once it has a certificate.
func scrapeWithTLS(t *testing.T) string {
	dir := t.TempDir()
	_, notMade := certs.Make(dir, nil)
	bundle, notLoaded := certs.Load(filepath.Join(dir, "node"))
	if err := errors.Join(notMade, notLoaded); err != nil {
		t.Fatal(err)
	}
	page := httptest.NewRecorder()
	metrics.NewNode(metrics.Certificates(bundle)).ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return page.Body.String()
}
