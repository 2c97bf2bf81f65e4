package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/api"
)

// HTTP is Lethe through its gateways, each call through any one of them. What is
// not measured still goes through the Go client.
type HTTP struct {
	*Native
	Gateways []*remote.Gateway
}

func (s HTTP) gateway() *remote.Gateway { return s.Gateways[rand.IntN(len(s.Gateways))] }

// Put implements Store.
func (s HTTP) Put(ctx context.Context, r Record) (uint64, error) {
	body := &api.Put{Name: api.Name(r.Name), Value: r.Value, Lifetime: api.Lifetime{TTLSeconds: new(time.Until(r.ExpiresAt.UTC()).Seconds())}}
	written, err := remote.Call[api.Written](ctx, s.gateway(), api.PathPut, body)
	if err != nil {
		return 0, err
	}
	return written.Revision, nil
}

// Read implements Store.
func (s HTTP) Read(ctx context.Context, r *Read) error {
	if r.Limit == 0 {
		got, err := remote.Call[api.Found](ctx, s.gateway(), api.PathGet, &api.Get{Name: api.Name(r.Name)})
		if err == nil && got.Memory != nil {
			r.Found = append(r.Found, Record{Name: Name(got.Memory.Name), Value: got.Memory.Value, Revision: got.Memory.Revision})
		}
		return err
	}
	body := &api.List{Selection: api.Selection{Owner: r.Owner, Namespace: r.Namespace, Limit: &r.Limit}}
	return s.gateway().Send(ctx, remote.Request{Path: api.PathList, Body: body}, func(reply []byte) error {
		r.Found = r.Found[:0]
		for _, m := range gjson.GetBytes(reply, "memories").ForEach {
			r.Found = append(r.Found, parseRecord(m))
		}
		return nil
	})
}

// ReadAll keeps Native's from passing for the gateway's.
func (s HTTP) ReadAll(context.Context, []*Read) error { return errors.ErrUnsupported }

// parseRecord takes only the fields that are checked. With encoding/json, a page
// would cost its caller more than it costs the gateway and the nodes.
func parseRecord(m gjson.Result) (r Record) {
	for field, value := range m.ForEach {
		switch field.Str {
		case "owner":
			r.Owner = value.Str
		case "namespace":
			for _, label := range value.ForEach {
				r.Namespace = append(r.Namespace, label.Str)
			}
		case "key":
			r.Key = value.Str
		case "value":
			r.Value = []byte(value.Raw)
		case "revision":
			r.Revision = value.Uint()
		}
	}
	return r
}

// CPUSeconds implements Store. It counts the gateways as well as the nodes.
func (s HTTP) CPUSeconds(ctx context.Context) map[string]float64 {
	meters := s.meters()
	for i, g := range s.Gateways {
		meters[fmt.Sprintf("gateway-%d", i+1)] = func(ctx context.Context) (float64, error) { return scrapeCPU(ctx, g.Endpoint) }
	}
	return readAll(ctx, meters)
}

func scrapeCPU(ctx context.Context, endpoint string) (float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if seconds, ok := strings.CutPrefix(lines.Text(), "process_cpu_seconds_total "); ok {
			return strconv.ParseFloat(seconds, 64)
		}
	}
	return 0, errors.New("its metrics have no CPU time")
}
