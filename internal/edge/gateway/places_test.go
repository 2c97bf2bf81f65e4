package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/ration"
	"github.com/lanternway/lethe/internal/wire"
)

func TestANoisyOwnerIsRefusedAloneAtEveryDoor(t *testing.T) {
	g := &gateway{Options: Options{Doors: doors(t), MemoryBytes: 1 << 30}, places: ration.NewPlaces(maxRequests)}
	admitted := func(body any) bool {
		hold, err := g.takePlace(httptest.NewRequest(http.MethodPost, "/", nil), g.needsOf(body).Owner, 0)
		hold.Release()
		return err == nil
	}
	bodies := func(owner string) []any {
		name, selection, labels := api.Name{Owner: owner}, api.Selection{Owner: owner}, []string{"memories", owner}
		item := api.ItemName{Namespace: labels}
		return []any{
			&api.Put{Name: name}, &api.Get{Name: name}, &api.Touch{Name: name}, &api.List{Selection: selection}, &api.Search{Selection: selection},
			&api.Batch{Owner: owner}, &api.Erase{Owner: owner}, &api.ListNamespaces{Owner: owner},
			&item, &api.PutItem{ItemName: item}, &api.GetItem{ItemName: item}, &api.SearchItems{Prefix: labels}, &api.ListItemNamespaces{Prefix: labels},
		}
	}
	for range 4 {
		if _, err := g.takePlace(httptest.NewRequest(http.MethodPost, "/", nil), "noisy", api.MaxBodyBytes); err != nil {
			t.Fatal(err)
		}
	}
	for i, body := range bodies("noisy") {
		// One of two names may hash like the noisy one.
		if admitted(body) || !slices.ContainsFunc([]any{bodies("ada")[i], bodies("bo")[i]}, admitted) {
			t.Errorf("%T: the noisy owner is let in, or others are not", body)
		}
	}
}

func TestAKeyHasOneShareOfThePlacesHoweverItIsSpelled(t *testing.T) {
	g := &gateway{Options: Options{MemoryBytes: 1 << 30}, places: ration.NewPlaces(maxRequests)}
	key := wire.Credential(bytes.Repeat([]byte{0xab}, len(wire.Credential{})))
	taken := 0
	for n := range 2 * maxRequests {
		text := []byte(key.Text())
		for bit := range 16 {
			if n>>bit&1 == 1 {
				text[len(text)-1-bit] -= 'a' - 'A'
			}
		}
		if wire.ParseCredential(string(text)) != key { // to take one spelling only is right too
			text = []byte(key.Text())
		}
		r := httptest.NewRequest(http.MethodPost, "/", nil)
		r.Header.Set("X-Api-Key", string(text))
		if _, err := g.takePlace(r, fmt.Sprint("eve:", n), 0); err == nil {
			taken++
		}
	}
	if taken == 0 || taken > maxRequests*8/9+1 {
		t.Errorf("one key has %d of the %d places", taken, maxRequests)
	}
}
