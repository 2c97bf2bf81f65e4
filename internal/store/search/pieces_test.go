package search

import (
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/verify/longtest"
)

func TestThePaceCanEndAValueThatIsSlowToFold(t *testing.T) {
	longtest.Mark(t)
	for _, unit := range []string{"\ufdfa", strings.Repeat("\ufdfa", 30) + " ", "ｶﾞ"} {
		asked, text := 0, strings.Repeat(unit, 900_000/len(unit))
		new(Scale).TextAt(func(int) bool { asked++; return true }, unit, numbered(`"`+text+`"`), 1)
		if asked < len(text)/(64<<10) {
			t.Errorf("for %q the pace was asked %d times", unit, asked)
		}
	}
}

func TestPiecesGiveWhatTheWholeDoes(t *testing.T) {
	longtest.Mark(t)
	c := newCounter(nil)
	for _, unit := range []string{"É\u0323ß\u00ad", "е\u0308и\u0306", "\ufdfa\u064e", "ｶﾞ", "\u1100\u1161\u11a8", "ก\u0e48ำ", "ㄱㅏ", "가ㄳ", "ﾡￂ"} {
		for shift := range 9 {
			run := strings.Repeat("x", shift) + strings.Repeat(unit, 2*pieceBytes/len(unit))
			if c.inPieces(run, fold) != fold(run) || c.inPieces(run, c.alphabet.normal) != c.alphabet.normal(run) {
				t.Errorf("%q differs after %d bytes", unit, shift)
			}
		}
	}
}
