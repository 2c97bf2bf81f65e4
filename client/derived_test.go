package client_test

import (
	"testing"

	"github.com/lanternway/lethe/client"
)

func derived(t *testing.T, u user) {
	derive := func(path string, sources ...string) error {
		put := u.putRequest(path, "1")
		for _, source := range sources {
			namespace, key := split(source)
			put.DerivedFrom = append(put.DerivedFrom, client.Source{Namespace: namespace, Key: key})
		}
		return errOf(u.Put(u.ctx, put))
	}
	u.put("turns/1", "1")
	u.put("turns/2", "2")
	must(0, derive("facts/a", "turns/1"))(t)
	must(0, derive("facts/b", "turns/2"))(t)
	must(0, derive("summary", "facts/a"))(t)
	same(t, u.get("summary").Ancestors, []client.Source{{Namespace: []string{"facts"}, Key: "a"}, {Namespace: []string{"turns"}, Key: "1"}})

	erased := must(u.EraseKey(u.ctx, client.EraseKeyRequest{Owner: u.owner, Namespace: []string{"turns"}, Key: "1"}))(t)
	same(t, u.has(), "facts/b turns/2")
	same(t, must(u.Receipt(u.ctx, erased.Receipt))(t).DerivedErased, new(uint64(2)))

	refused(t, client.ErrNotFound, derive("late", "turns/2", "turns/1"))
	refused(t, client.ErrInvalidRequest, derive("keyless", "turns/"))
	refused(t, client.ErrTooLarge, derive("wide", make([]string, 5000)...))
}
