package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	mongoopts "go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/lanternway/lethe/internal/verify/bench"
)

// mongoStore is a replica set, with majority reads from its primary.
type mongoStore struct {
	*servers
	memories *mongo.Collection
}

func startMongo(ctx context.Context, s *servers) (to target, _ error) {
	ports, err := freePorts(replicas)
	if err != nil {
		return to, err
	}
	var members bson.A
	for i, port := range ports {
		name := fmt.Sprintf("mongod-%d", i+1)
		if err := os.Mkdir(filepath.Join(s.dir, name), 0o755); err != nil {
			return to, err
		}
		err := s.launch(name, s.command[0], "--bind_ip", loopback, "--port", port, "--dbpath", name, "--replSet", "bench",
			"--nounixsocket", "--quiet", "--slowms", "100000", "--wiredTigerCacheSizeGB", "4", "--networkMessageCompressors", "disabled")
		if err != nil {
			return to, err
		}
		// Only the first can lead, so the client may stay with it.
		members = append(members, bson.M{"_id": i, "host": loopback + ":" + port, "priority": max(0, 1-i)})
	}
	to.Addresses = []string{loopback + ":" + ports[0]}
	store, err := dialMongo(ctx, to, s)
	if err != nil {
		return to, err
	}
	memories := store.(*mongoStore).memories
	db := memories.Database()
	err = s.await(ctx, func(ctx context.Context) error {
		return db.Client().Database("admin").RunCommand(ctx, bson.M{"replSetInitiate": bson.M{"_id": "bench", "members": members}}).Err()
	})
	if err != nil {
		return to, err
	}
	err = s.await(ctx, func(ctx context.Context) error {
		return db.CreateCollection(ctx, "memories", mongoopts.CreateCollection().SetClusteredIndex(bson.M{"key": bson.M{"_id": 1}, "unique": true}))
	})
	if err != nil {
		return to, err
	}
	_, err = memories.Indexes().CreateOne(ctx, mongo.IndexModel{Keys: bson.M{"expires": 1}, Options: mongoopts.Index().SetExpireAfterSeconds(0)})
	return to, err
}

func dialMongo(ctx context.Context, to target, s *servers) (bench.Store, error) {
	client, err := mongo.Connect(mongoopts.Client().ApplyURI("mongodb://" + to.Addresses[0] +
		"/?directConnection=true&w=majority&journal=true&readConcernLevel=majority&retryWrites=false&maxPoolSize=128&heartbeatFrequencyMS=500"))
	if err != nil {
		return nil, err
	}
	s.atClose(func() { _ = client.Disconnect(ctx) })
	return &mongoStore{s, client.Database("bench").Collection("memories")}, nil
}

func (m *mongoStore) Put(ctx context.Context, r bench.Record) (uint64, error) {
	return putOne(ctx, m, r)
}

func (m *mongoStore) Load(ctx context.Context, records []bench.Record) ([]uint64, error) {
	documents := make([]bson.D, len(records))
	for i, r := range records {
		documents[i] = bson.D{{"_id", sortKey(&r.Name)}, {"key", r.Key}, {"value", r.Value}, {"expires", r.ExpiresAt.UTC()}}
	}
	_, err := m.memories.InsertMany(context.WithoutCancel(ctx), documents)
	return ranks(records), err
}

func (m *mongoStore) Erase(ctx context.Context, n bench.Name) error {
	_, err := m.memories.DeleteOne(ctx, bson.D{{"_id", sortKey(&n)}})
	return err
}

// Read names the index, so that the planner does not try the one on deadlines.
func (m *mongoStore) Read(ctx context.Context, r *bench.Read) error {
	var id any = sortKey(&r.Name)
	if r.Limit > 0 {
		id = bson.D{{"$gt", scope(&r.Name) + "/"}, {"$lt", scope(&r.Name) + "0"}}
	}
	ctx, byID := context.WithoutCancel(ctx), bson.D{{"_id", 1}}
	cursor, err := m.memories.Find(ctx, bson.D{{"_id", id}, {"expires", bson.D{{"$gt", time.Now()}}}},
		mongoopts.Find().SetSort(byID).SetHint(byID).SetLimit(int64(max(r.Limit, 1))))
	if err != nil {
		return err
	}
	defer cursor.Close(ctx)
	for cursor.Next(ctx) {
		key, _ := cursor.Current.Lookup("key").StringValueOK()
		_, value, _ := cursor.Current.Lookup("value").BinaryOK()
		found(r, key, append([]byte(nil), value...))
	}
	return cursor.Err()
}
