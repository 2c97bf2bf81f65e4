package bench

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	valueHead     = `{"text":"`
	valueTail     = `"}`
	minValueBytes = 32
	textWindows   = 1 << 20
)

// data makes a run's names, values and draws from its seed. A value's text is a
// window on one long random string, so checking it is a comparison and takes no
// memory, and yet a block of values does not compress by repeats.
type data struct {
	*Config
	text    []byte
	weights []float64 // of the owners up to each one
}

func newData(cfg *Config) *data {
	const letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789 ."
	d := &data{Config: cfg, text: make([]byte, textWindows+cfg.ValueBytes), weights: make([]float64, cfg.Owners)}
	random := rand.New(rand.NewPCG(cfg.Seed, 0))
	for i := range d.text {
		d.text[i] = letters[random.IntN(len(letters))]
	}
	total := 0.0
	for rank := range d.weights {
		total += math.Pow(float64(rank+1), -cfg.Skew)
		d.weights[rank] = total
	}
	return d
}

// draw returns random bits that depend only on the seed and its arguments, so
// that workers need share nothing. It is two rounds of SplitMix64.
func (d *data) draw(stream, index int) uint64 {
	x := d.Seed
	for _, n := range [...]int{stream, index} {
		x += (uint64(n) + 1) * 0x9e3779b97f4a7c15
		x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
		x = (x ^ x>>27) * 0x94d049bb133111eb
		x ^= x >> 31
	}
	return x
}

// The streams of draws. Those from 0 up are the owners' values.
const (
	turnStream = -1 - iota
	getStream
	eraseStream
)

// ownerOf draws a turn's owner. The standard library's Zipf needs an exponent above 1.
func (d *data) ownerOf(turn int) int {
	share := float64(d.draw(turnStream, turn)>>11) / (1 << 53)
	owner, _ := slices.BinarySearch(d.weights, share*d.weights[len(d.weights)-1])
	return owner
}

// runName begins the name of each of the run's owners.
func (d *data) runName() string { return fmt.Sprintf("bench-%012x", d.Seed) }

func (d *data) ownerName(owner int) string { return fmt.Sprintf("%s-%d", d.runName(), owner) }

func (d *data) textOf(owner, seq int) []byte {
	return d.text[d.draw(owner, seq)%textWindows:][:d.ValueBytes-len(valueHead)-len(valueTail)]
}

func (d *data) value(owner, seq int) []byte {
	return slices.Concat([]byte(valueHead), d.textOf(owner, seq), []byte(valueTail))
}

func (d *data) isValue(value []byte, owner, seq int) bool {
	text, head := bytes.CutPrefix(value, []byte(valueHead))
	text, tail := bytes.CutSuffix(text, []byte(valueTail))
	return head && tail && bytes.Equal(text, d.textOf(owner, seq))
}
