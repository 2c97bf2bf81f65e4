//go:build prometheus

package metrics_test

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

// TestWithPrometheus has a real Prometheus load the rules and answer each of the dashboard's queries.
func TestWithPrometheus(t *testing.T) {
	s := newScene(t)
	for _, address := range s.targets() {
		lint := exec.CommandContext(t.Context(), "promtool", "check", "metrics")
		lint.Stdin = strings.NewReader(s.fetch(http.MethodGet, "http://"+address+"/metrics", 1, ""))
		if output, err := lint.CombinedOutput(); err != nil {
			t.Errorf("promtool: %v\n%s", err, output)
		}
	}
	s.post("admin/floor/raise", 2, `{"fleet": "app", "version": 2}`)

	prometheus := s.startPrometheus()
	dashboard, err := os.ReadFile("../../../deploy/monitoring/dashboard.json")
	s.must(err)
	var queries []string
	for _, expr := range gjson.GetBytes(dashboard, "panels.#.targets.#.expr|@flatten").Array() {
		queries = append(queries, strings.NewReplacer("$job", "lethe", "$__rate_interval", "1m").Replace(expr.Str))
	}
	if len(queries) == 0 {
		t.Fatal("the dashboard has no queries")
	}
	for _, query := range append(queries, `ALERTS{alertname="LetheClockOffset"}`) {
		devtest.Eventually(t, func() error {
			s.post("memories/put", 2, `{"owner": "bo", "key": "k", "value": 1, "ttl_seconds": 600}`)
			s.post("memories/list", 2, `{"owner": "bo"}`)
			s.post("memories/list", 1, `{"owner": "bo"}`)
			reply := s.fetch(http.MethodGet, prometheus+"/api/v1/query?query="+url.QueryEscape(query), 1, "")
			if !gjson.Get(reply, "data.result.0").Exists() || strings.Contains(reply, "NaN") {
				return fmt.Errorf("%s gives %s", query, reply)
			}
			return nil
		})
	}
}

func (s *scene) startPrometheus() (endpoint string) {
	dir := s.TempDir()
	rules, err := filepath.Abs("../../../deploy/monitoring/alerts.yml")
	s.must(err)
	config := fmt.Sprintf(`
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs: [{job_name: lethe, static_configs: [{targets: ["%s"]}]}]
`, rules, strings.Join(s.targets(), `", "`))
	s.must(os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(config), 0o600))
	log, err := os.Create(filepath.Join(dir, "log"))
	s.must(err)
	defer log.Close()

	cmd := exec.CommandContext(s.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0")
	cmd.Dir, cmd.Stderr = dir, log
	s.must(cmd.Start())
	s.Cleanup(func() { _ = cmd.Wait() }) // the test's context has killed it
	devtest.Eventually(s, func() error {
		text, _ := os.ReadFile(log.Name())
		match := regexp.MustCompile(`"Listening on".* address=(\S+)`).FindSubmatch(text)
		if match == nil {
			return fmt.Errorf("prometheus does not listen:\n%s", text)
		}
		endpoint = "http://" + string(match[1])
		return nil
	})
	return endpoint
}
