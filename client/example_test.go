package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/lanternway/lethe/client"
)

// The examples need a running cluster, so they are compiled but not run.
var (
	ctx   = context.Background()
	lethe *client.Client
)

// Save a memory, recall it, and erase it.
func Example() {
	lethe, err := client.Dial(ctx, client.Options{Endpoint: "http://127.0.0.1:7400", Version: 1})
	if err != nil {
		log.Fatal(err)
	}
	defer lethe.Close()

	_, err = lethe.Put(ctx, client.PutRequest{
		Owner: "ada", Namespace: []string{"working"}, Key: "trip",
		Value:    json.RawMessage(`{"text": "Flying to Lisbon on Friday"}`),
		Lifetime: client.Lifetime{TTL: 24 * time.Hour},
	})
	if err != nil {
		log.Print(err)
		return
	}

	recalled, err := lethe.Batch(ctx, "ada", []client.Operation{
		client.ListRequest{Namespace: []string{"working"}},
		client.ListRequest{Namespace: []string{"facts"}},
	})
	if err != nil {
		log.Print(err)
		return
	}
	for _, result := range recalled.Results {
		for _, m := range result.List.Memories {
			fmt.Printf("%s: %s\n", m.Key, m.Value)
		}
	}

	erased, err := lethe.ClearOwner(ctx, "ada")
	fmt.Println(erased.Receipt, err)
}

// A summarizer names the epoch that it read at, so that it cannot save what was
// erased while it worked.
func ExampleClient_Put_ifEpoch() {
	turns, err := lethe.List(ctx, client.ListRequest{Owner: "ada", Namespace: []string{"turns"}})
	if err != nil {
		log.Fatal(err)
	}
	_, err = lethe.Put(ctx, client.PutRequest{
		Owner: "ada", Namespace: []string{"facts"}, Key: "summary",
		Value:    fmt.Appendf(nil, `{"turns": %d}`, len(turns.Memories)),
		Lifetime: client.Lifetime{UntilErased: true},
		IfEpoch:  &turns.Epoch,
	})
	if errors.Is(err, client.ErrStaleEpoch) {
		fmt.Println("something was erased meanwhile; read again")
	}
}

// Recall all that a turn needs with one request, from one snapshot.
func ExampleClient_Batch() {
	recalled, err := lethe.Batch(ctx, "ada", []client.Operation{
		client.ListRequest{Namespace: []string{"working"}},
		client.ListRequest{Namespace: []string{"facts"}, Limit: 50},
		client.GetRequest{Namespace: []string{"prefs"}, Key: "language"},
	})
	if err != nil {
		log.Fatal(err)
	}
	working, facts := recalled.Results[0].List.Memories, recalled.Results[1].List.Memories
	fmt.Println(len(working), "working memories and", len(facts), "facts")
	if language := recalled.Results[2].Get.Memory; language != nil {
		fmt.Printf("answer in %s\n", language.Value)
	}
}

// Move a record atomically.
func ExampleClient_Batch_move() {
	_, err := lethe.Batch(ctx, "ada", []client.Operation{
		client.PutRequest{
			Namespace: []string{"facts"}, Key: "trip", Value: json.RawMessage(`"Lisbon"`),
			Lifetime: client.Lifetime{UntilErased: true}, IfRevision: new(uint64(0)),
		},
		client.EraseKeyRequest{Namespace: []string{"working"}, Key: "trip"},
	})
	if errors.Is(err, client.ErrRevisionMismatch) {
		fmt.Println("the fact was there already, and nothing was erased")
	}
}

func ExampleClient_All() {
	for m, err := range lethe.All(ctx, client.ListRequest{Owner: "ada"}) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(m.Namespace, m.Key, m.UpdatedAt)
	}
}

// Under one key, an erase can be repeated until its outcome is known.
func ExampleIdempotencyKey() {
	for range 5 {
		erased, err := lethe.EraseOwner(ctx, "ada", client.IdempotencyKey("ticket-4711"))
		if errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, client.ErrUnavailable) {
			continue
		}
		fmt.Println(erased.Receipt, err)
		return
	}
}

// A server that does more work before it passes data on checks the validity again.
func ExampleValidity() {
	for {
		list, err := lethe.List(ctx, client.ListRequest{Owner: "ada"}, client.ValidFor(200*time.Millisecond))
		if err != nil {
			log.Fatal(err)
		}
		if body, err := json.Marshal(list.Memories); err == nil && !list.Validity.Lapsed() {
			fmt.Printf("%s\n", body)
			return
		}
	}
}

func ExampleClient_RaiseFloor() {
	for {
		floor, err := lethe.RaiseFloor(ctx, client.AppFleet, 2, false)
		if err != nil {
			log.Fatal(err)
		}
		if floor.State == client.Raised {
			return
		}
		fmt.Println("waiting for", floor.WaitingFor)
		time.Sleep(time.Second)
	}
}
