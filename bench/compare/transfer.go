package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/api"
)

// A load is what an import brings. In its first file the owners take turns, line by line.
type load struct{ rows, owners, dimensions int }

var loads = map[string]load{
	"tiny-owners":         {60_000, 20_000, 0},
	"small-owners":        {100_000, 1_000, 0},
	"one-owner":           {100_000, 1, 0},
	"small-owners-floats": {10_000, 100, 1536},
	"one-owner-floats":    {10_000, 1, 1536},
}

// runTransfers times `lethe import` and `lethe export` beside psql's \copy; journal/feature-figures.md has the method.
func (o *options) runTransfers(ctx context.Context) (failures error) {
	if slices.Equal(o.Transfer, []string{"all"}) {
		o.Transfer = slices.Sorted(maps.Keys(loads))
	}
	o.Systems = slices.DeleteFunc(o.Systems, func(name string) bool { return name != "lethe" && name != "postgres" })
	chosen, err := o.systems()
	if err != nil {
		return err
	}
	var all results
	for _, name := range o.Transfer {
		if loads[name].rows == 0 {
			return fmt.Errorf("there is no load %q; choose from %s", name, names(loads))
		}
		for range cmp.Or(o.Repeats, 3) {
			fmt.Println(name)
			seed := rand.Uint64()
			for _, s := range chosen {
				t := &trial{options: o, system: s, results: &all, rota: new(rota), current: name}
				t.rota.run([]func(){func() { failures = errors.Join(failures, t.transfer(ctx, loads[name], seed)) }})
			}
		}
	}
	fmt.Println("\n== rows a second")
	all.print(os.Stdout, chosen)
	return failures
}

// transfer fills a cluster, moves all of it to a second, and checks what that one exports.
func (t *trial) transfer(ctx context.Context, l load, seed uint64) error {
	dir, err := os.MkdirTemp(t.Dir, "lethe-transfer-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	file := filepath.Join(dir, "rows")
	if err := os.WriteFile(file, l.lines(seed, t.system.ours), 0o600); err != nil {
		return err
	}
	want, err := t.contents(file)
	for _, step := range [][2]string{{"import of new lines", "export"}, {"import of an export", "export of an import"}} {
		if err == nil {
			err = t.withServers(func() error { return t.inAndOut(ctx, l, file, step) })
		}
	}
	if err != nil {
		return err
	}
	got, err := t.contents(file)
	if err == nil && !maps.Equal(got, want) {
		err = fmt.Errorf("%s has not given back the rows that it was given", t.system.name)
	}
	return err
}

// transferSchema has an index for gets, one for lists and one for expiry.
const transferSchema = `
	create extension vector;
	create table moved (
		owner text collate "C", namespace text[] collate "C", key text collate "C", value json, embedding vector storage plain,
		updated_at timestamptz, expires_at timestamptz, primary key (owner, namespace, key));
	create index on moved (owner, updated_at);
	create index on moved (expires_at)`

func (t *trial) inAndOut(ctx context.Context, l load, file string, names [2]string) error {
	start := startPostgres
	if t.system.ours {
		start = letheCluster{gateways: 1}.start
	}
	to, err := start(ctx, t.servers)
	if err != nil {
		return err
	}
	tool := []string{t.system.command[0]}
	commands := [2][]string{{"import", "-", "--endpoint", to.Endpoint}, {"export", "--endpoint", to.Endpoint}}
	if !t.system.ours {
		tool = []string{filepath.Join(filepath.Dir(tool[0]), "psql"), "-q", "postgres://bench@" + to.Addresses[0] + "/postgres?sslmode=disable", "-c"}
		commands = [2][]string{{`\copy moved from pstdin`}, {`\copy moved to pstdout`}}
		err = t.servers.prepare(slices.Concat(tool, []string{transferSchema})...)
	}
	for i, flag := range []int{os.O_RDONLY, os.O_WRONLY | os.O_TRUNC} {
		if t.servers.settle(ctx); err == nil {
			err = t.besideGets(ctx, to, names[i], func() error { return t.timeCommand(names[i], l, file, flag, slices.Concat(tool, commands[i])) })
		}
	}
	return err
}

// besideGets notes how long another caller of the same gateway waits during some work.
func (t *trial) besideGets(ctx context.Context, to target, name string, work func() error) error {
	if !t.system.ours {
		return work()
	}
	gateway, err := remote.New(remote.Options{Endpoint: to.Endpoint, Version: 1})
	if err != nil {
		return err
	}
	defer gateway.Close()
	get := func(owner int) error {
		_, err := remote.Call[api.Found](ctx, gateway, api.PathGet, &api.Get{Name: api.Name{Owner: fmt.Sprint("other-", owner), Key: "k"}})
		return err
	}
	if err := get(0); err != nil { // which takes the lease
		return err
	}
	done := make(chan error, 1)
	go func() { done <- work() }()
	var waits []float64
	for err == nil && (len(done) == 0 || waits == nil) {
		began := time.Now()
		err = get(len(waits))
		waits = append(waits, 1000*time.Since(began).Seconds())
		time.Sleep(5 * time.Millisecond)
	}
	slices.Sort(waits)
	t.note(name+", p99 of gets beside it, ms", waits[len(waits)*99/100])
	return errors.Join(<-done, err)
}

// timeCommand runs one on the servers' cores, with a file as its input or its output.
func (t *trial) timeCommand(name string, l load, path string, flag int, argv []string) error {
	file, err := os.OpenFile(path, flag, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var complaints bytes.Buffer
	cmd := t.servers.cmd(argv...)
	if cmd.Stderr = &complaints; flag == os.O_RDONLY {
		cmd.Stdin = file
	} else {
		cmd.Stdout = file
	}
	began, serversBefore := time.Now(), t.servers.totalCPUSeconds()
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, &complaints)
	}
	rows := float64(l.rows)
	t.score(name, rows/time.Since(began).Seconds())
	own := cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	t.say("      µs of CPU a row: %.1f in the command, %.1f in the servers", 1e6*own.Seconds()/rows, 1e6*(t.servers.totalCPUSeconds()-serversBefore)/rows)
	return nil
}

// lines are put bodies, or else COPY's text. A value has about 400 bytes.
func (l load) lines(seed uint64, asJSON bool) (file []byte) {
	random, now := rand.New(rand.NewPCG(seed, 0)), time.Now().UTC()
	for row := range l.rows {
		var text, embedding []byte
		for length := 200 + random.IntN(400); len(text) < length; {
			text = append(strconv.AppendUint(text, random.Uint64N(1<<25), 36), ' ')
		}
		for _, x := range randomVectors(random, 1, l.dimensions)[0] {
			embedding = strconv.AppendFloat(append(embedding, ','), float64(x)/math.Sqrt(float64(l.dimensions)), 'g', -1, 32)
		}
		format, none := "user-%d\t{facts}\t%d\t{\"text\":%q}\t%s\t%[6]s\t%[5]s\n", `\N`
		if asJSON {
			format, none = `{"owner":"user-%d","namespace":["facts"],"key":"%d","value":{"text":%q},"embedding":%s,"expires_at":%[5]q}`+"\n", "null"
		}
		if embedding != nil {
			none = "[" + string(embedding[1:]) + "]"
		}
		at := now.Add(time.Duration(row) * time.Millisecond)
		file = fmt.Appendf(file, format, row%l.owners, random.Uint64(), text, none, at.Add(24*time.Hour).Format(time.RFC3339Nano), at.Format(time.RFC3339Nano))
	}
	return file
}

var contentsSeed = maphash.MakeSeed()

// contents hashes each owner's rows. Only Lethe must keep their order.
func (t *trial) contents(path string) (map[string]uint64, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	sums, lines := map[string]uint64{}, bufio.NewScanner(file)
	for lines.Scan() {
		if !t.system.ours {
			fields := bytes.Split(lines.Bytes(), []byte("\t"))
			sums[string(fields[0])] += maphash.Bytes(contentsSeed, bytes.Join(fields[:4], nil))
			continue
		}
		f := gjson.GetManyBytes(lines.Bytes(), "owner", "key", "value", "embedding")
		sums[f[0].Str] = maphash.String(contentsSeed, fmt.Sprint(sums[f[0].Str], f[1].Str, f[2].Raw, f[3].String()))
	}
	return sums, lines.Err()
}
