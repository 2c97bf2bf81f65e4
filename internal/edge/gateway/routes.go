package gateway

import (
	"context"
	_ "embed"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/httpserver"
)

// A route is a path's handlers, by method.
type route map[string]handler

// A handler writes a success itself, and leaves a refusal to its caller.
type handler func(*gateway, http.ResponseWriter, *http.Request) error

func (r route) handler(method string) handler {
	if method == http.MethodHead {
		method = http.MethodGet
	}
	return r[method]
}

var routes = map[string]route{
	"/healthz":      {http.MethodGet: (*gateway).health},
	"/readyz":       {http.MethodGet: (*gateway).readiness},
	"/metrics":      {http.MethodGet: (*gateway).scrape},
	"/openapi.json": {http.MethodGet: (*gateway).describe},
	api.PathNodes:   {http.MethodGet: (*gateway).nodes},

	api.PathPut:        post((*call).put),
	api.PathGet:        post((*call).get),
	api.PathList:       post((*call).list),
	api.PathSearch:     post((*call).search),
	api.PathTouch:      post((*call).touch),
	api.PathBatch:      post((*call).batch),
	api.PathImport:     post((*call).importLines),
	api.PathNamespaces: post((*call).namespaces),
	api.PathRevisions:  post((*call).revisions),
	api.PathStats:      post((*call).stats),
	api.PathOwners:     post((*call).owners),
	api.PathErase:      post((*call).erase),
	api.PathReopen:     post((*call).reopen),
	api.PathErasures:   post((*call).erasures),
	api.PathProveErase: post((*call).proveErase),
	api.PathReceipt:    post((*call).receipt),

	api.PathOK:             {http.MethodGet: (*gateway).health},
	api.PathItems:          itemRoute,
	api.PathItemSearch:     post((*call).searchItems),
	api.PathItemNamespaces: post((*call).itemNamespaces),

	api.PathStatus:            post((*call).status),
	api.PathFloorGet:          post((*call).floor),
	api.PathFloorRaise:        post((*call).raiseFloor),
	api.PathFloorWithdraw:     post((*call).withdrawRaise),
	api.PathFloorRaises:       post((*call).raises),
	api.PathFloorProof:        post((*call).proof),
	api.PathFloorProofs:       post((*call).proofs),
	api.PathMigrationStart:    post((*call).startMigration),
	api.PathMigrationGet:      post((*call).migration),
	api.PathMigrationPace:     post((*call).paceMigration),
	api.PathMigrationCommit:   post((*call).commitMigration),
	api.PathMigrationRollback: post((*call).rollBackMigration),
	api.PathLocate:            post((*call).locate),
	api.PathPolicySet:         post((*call).setPolicy),
	api.PathPolicyDelete:      post((*call).deletePolicy),

	api.PathKeyCreate: post((*call).createKey),
	api.PathKeyGet:    post((*call).key),
	api.PathKeyList:   post((*call).keys),
	api.PathKeyRevoke: post((*call).revokeKey),
	api.PathAudit:     post((*call).audit),

	api.PathTemplatesCheck:  post((*call).checkTemplates),
	api.PathTemplatesList:   post((*call).listTemplates),
	api.PathTemplatesAllow:  post((*call).allowTemplates),
	api.PathTemplatesForget: post((*call).forgetTemplates),

	api.PathBackupsGet:     post((*call).backups),
	api.PathBackupsSet:     post((*call).setTarget),
	api.PathBackupsTake:    post((*call).takeBackup),
	api.PathBackupsAdopt:   post((*call).adoptTarget),
	api.PathBackupsStop:    post((*call).stopBackups),
	api.PathBackupsRestore: post((*call).restore),
}

func (g *gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	start := host.Elapsed()
	traceRequest(w, r, start)
	path, status := r.URL.Path, 0
	route, known := routeAt(path)
	if !known {
		path = "other" // a stray path may hold a user's name
	}
	err := g.guard.check(r)
	switch {
	case err != nil:
	case !known: // the Python and TypeScript clients know these words
		err = memory.Errorf(memory.NotFound, "there is no such path; GET /openapi.json lists them all")
	case route.handler(r.Method) == nil:
		methods := slices.Sorted(maps.Keys(route))
		w.Header().Set("Allow", strings.Join(methods, ", "))
		status, err = http.StatusMethodNotAllowed, memory.Errorf(memory.InvalidRequest, "%s takes a %s", path, strings.Join(methods, " or "))
	case wouldIgnoreKey(r):
		err = errTakesNoKey(path)
	default:
		err = route.handler(r.Method)(g, w, r)
	}
	if x, connected := w.(*httpserver.Exchange); connected && x.HungUp() {
		g.gates.cpu.seeOff(r.Context())
	}
	outcome := "ok"
	if err != nil {
		refusal := refusalOf(err)
		if status == 0 {
			status = api.HTTPStatus(refusal.Code)
		}
		if r.Header.Get("Connection") == api.DirectConnection {
			w.Header().Set(api.HeaderDirect, "true")
		}
		g.date(w)
		writeRefusal(w, status, refusal)
		outcome = string(refusal.Code)
	}
	g.metrics.observe(path, outcome, host.Elapsed()-start)
}

// traceRequest leaves the times out for our own packages, unless the request has an id.
// They know a reply's head again by its bytes, and would have to parse each one.
func traceRequest(w http.ResponseWriter, r *http.Request, start time.Duration) {
	x, connected := w.(*httpserver.Exchange)
	if !connected {
		return
	}
	hasID := x.EchoRequestID()
	if hasID || !isFromPackage(r) {
		x.TellTimes(start)
	}
}

// refusalOf takes an error without a code for the one that promises nothing.
func refusalOf(err error) *memory.Error {
	if refusal, ok := errors.AsType[*memory.Error](err); ok {
		return refusal
	}
	return memory.Errorf(memory.OutcomeUnknown, "%v", err)
}

func writeRefusal(w http.ResponseWriter, status int, refusal *memory.Error) {
	switch status {
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests:
		w.Header().Set("Retry-After", strconv.Itoa(int(max(refusal.RetryAfter-1, 0)/time.Second)+1))
	}
	writeJSON(w, status, api.Append(nil, api.Failure{Error: refusal}))
}

func writeJSON(w http.ResponseWriter, status int, body []byte) {
	httpserver.SetField(w, "Content-Type", "application/json")
	httpserver.SetField(w, "Cache-Control", "no-store")
	httpserver.SetField(w, "X-Content-Type-Options", "nosniff")
	httpserver.SetField(w, "Content-Length", strconv.Itoa(len(body)+1))
	w.WriteHeader(status)
	// Written apart, the newline of a long reply would cost a packet of its own.
	_, _ = w.Write(append(body, '\n')) // fails only if the caller has gone
}

func (g *gateway) health(w http.ResponseWriter, _ *http.Request) error {
	writeJSON(w, http.StatusOK, []byte(`{"ok":true}`))
	return nil
}

// readiness asks any node, and not the control group, without which a gateway
// goes on serving.
func (g *gateway) readiness(w http.ResponseWriter, r *http.Request) error {
	for _, bundle := range g.Certificates {
		if time.Now().After(bundle.Expiry()) {
			return memory.Errorf(memory.Unavailable, "this gateway's %s certificate has expired; renew its files", bundle.Role())
		}
	}
	ctx, cancel := context.WithTimeout(r.Context(), time.Second)
	defer cancel()
	c, err := g.cluster(ctx)
	if err != nil {
		return err
	}
	if err := c.Ping(ctx); err != nil {
		return err
	}
	g.date(w)
	return g.health(w, r)
}

// date gives a reply the cluster's time, in place of this machine's. Clients that
// stamp their writes set their clocks by it.
func (g *gateway) date(w http.ResponseWriter) {
	select {
	case <-g.connected:
		date := g.dates.Of(g.client.Now())
		httpserver.SetField(w, "Date", date)
		httpserver.SetField(w, api.HeaderDate, date) // a proxy may replace the first
	default:
	}
}

func (g *gateway) scrape(w http.ResponseWriter, r *http.Request) error {
	g.metrics.handler.ServeHTTP(w, r)
	return nil
}

//go:embed openapi.json
var openAPI []byte

func (g *gateway) describe(w http.ResponseWriter, _ *http.Request) error {
	writeJSON(w, http.StatusOK, slices.Clip(openAPI))
	return nil
}

func (g *gateway) nodes(w http.ResponseWriter, r *http.Request) error {
	_, c, err := g.identify(w, r)
	if err == nil {
		err = c.Ping(r.Context()) // so that a node judges the key
	}
	if err != nil {
		return err
	}
	// The last map will do if no node answers, since that is when clients ask most.
	ctx, cancel := context.WithTimeout(r.Context(), 250*time.Millisecond)
	defer cancel()
	_ = c.Ping(ctx)
	reply := api.Nodes{Cluster: c.Lineage(), ClusterID: c.ClusterID()}
	for _, member := range c.Members() {
		if !member.Lost {
			reply.Nodes = append(reply.Nodes, member.Address)
		}
	}
	writeJSON(w, http.StatusOK, api.Append(nil, reply))
	return nil
}
