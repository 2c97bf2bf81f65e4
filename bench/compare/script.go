package main

import (
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"strconv"
)

// A script makes up the data and the turns of one caller. Nobody else touches its owners, so it knows every answer.
// A record's key is its place in its namespace.
type script struct {
	random *rand.Rand
	draw   func() (owner int)
	most   float64 // lasting records of an owner
	owners []scriptedOwner
}

type scriptedOwner struct {
	name  string
	texts [len(scriptedNamespaces)][]string
}

// Turns list each, and write to the first.
var scriptedNamespaces = [...]string{"turns", "facts", "episodes", "prefs", "tasks", "summaries"}

const newest = 20 // what a list shows

type scriptedRecord struct {
	Owner     string         `json:"owner"`
	Namespace string         `json:"namespace"`
	Key       string         `json:"key"`
	Value     map[string]any `json:"value,omitempty"`
}

type scriptedTurn struct {
	Owner string           `json:"owner"`
	Lists []string         `json:"lists"`
	Gets  []scriptedRecord `json:"gets"`
	Put   scriptedRecord   `json:"put"`

	digest uint32 // of each read's keys and texts, and a newline after each read
}

func newScript(prefix string, owners int, source rand.Source) *script {
	s := newStrangers(prefix, owners, source)
	busy := rand.NewZipf(s.random, 1.01, 1, uint64(owners-1))
	s.draw, s.most = func() int { return int(busy.Uint64()) }, 3000
	return s
}

// newStrangers returns a script in which each owner has one turn. They have only what a turn can show, so that they load quickly.
func newStrangers(prefix string, owners int, source rand.Source) *script {
	s := &script{random: rand.New(source), owners: make([]scriptedOwner, owners), most: newest * float64(len(scriptedNamespaces)-1)}
	drawn := 0
	s.draw = func() int {
		drawn++
		return drawn - 1
	}
	for i := range s.owners {
		s.owners[i].name = fmt.Sprintf("%s-%04d", prefix, i)
	}
	return s
}

// load gives each owner Lanternway's number of lasting records, and a page of earlier turns.
func (s *script) load() (batches [][]scriptedRecord) {
	sizes := usual.data(0)
	for i := range s.owners {
		lasting := min(float64(sizes.Records)*math.Exp(sizes.Sigma*s.random.NormFloat64()), s.most)
		for namespace := range scriptedNamespaces {
			count := int(math.Ceil(lasting / float64(len(scriptedNamespaces)-1)))
			if namespace == 0 {
				count = newest
			}
			var batch []scriptedRecord
			for range count {
				batch = append(batch, s.write(&s.owners[i], namespace))
			}
			batches = append(batches, batch)
		}
	}
	return batches
}

// write adds a record whose value has 400 bytes as JSON.
func (s *script) write(o *scriptedOwner, namespace int) scriptedRecord {
	const letters = "abcdefghijklmnopqrstuvwxyz     "
	text := make([]byte, 400-len(`{"role":"user","text":""}`))
	for i := range text {
		text[i] = letters[s.random.IntN(len(letters))]
	}
	key := strconv.Itoa(len(o.texts[namespace]))
	o.texts[namespace] = append(o.texts[namespace], string(text))
	return scriptedRecord{o.name, scriptedNamespaces[namespace], key, map[string]any{"role": "user", "text": string(text)}}
}

func (s *script) turns(count int) []scriptedTurn {
	turns := make([]scriptedTurn, count)
	for i := range turns {
		turn, o, digest := &turns[i], &s.owners[s.draw()], crc32.NewIEEE()
		for namespace := range scriptedNamespaces {
			turn.Lists = append(turn.Lists, scriptedNamespaces[namespace])
			texts := o.texts[namespace]
			for key := len(texts) - 1; key >= max(len(texts)-newest, 0); key-- {
				fmt.Fprintf(digest, "%d%s", key, texts[key])
			}
			fmt.Fprintln(digest)
		}
		for range standardTurn.gets {
			namespace := s.random.IntN(len(scriptedNamespaces))
			key := s.random.IntN(len(o.texts[namespace]))
			turn.Gets = append(turn.Gets, scriptedRecord{Owner: o.name, Namespace: scriptedNamespaces[namespace], Key: strconv.Itoa(key)})
			fmt.Fprintf(digest, "%d%s\n", key, o.texts[namespace][key])
		}
		turn.Owner, turn.Put, turn.digest = o.name, s.write(o, 0), digest.Sum32()
	}
	return turns
}
