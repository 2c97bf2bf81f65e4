package search

import (
	"encoding/json"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode"

	"golang.org/x/text/unicode/runenames"
	"pgregory.net/rapid"
)

func numbered(values ...string) iter.Seq2[uint64, []byte] {
	encoded := make([][]byte, len(values))
	for i, value := range values {
		encoded[i] = []byte(value)
	}
	return func(yield func(uint64, []byte) bool) {
		slices.All(encoded)(func(i int, value []byte) bool { return yield(uint64(i), value) })
	}
}

func TestWhatMatches(t *testing.T) {
	for _, c := range []struct{ query, match, miss string }{
		{"Paintings", `"she PAINTED it"`, `"a pain"`},
		{"dies", `"dying"`, `"diet"`},
		{"what is Ana's dog?", `"Ana"`, `"what is it's"`},
		{"the who", `"The Who"`, `"them"`},
		{"tea", `{"a": [{"b": "x\ntea"}]}`, `{"tea" : "steam", "a\\": "\"", "\"tea": true}`},
		{"94107", `{"zip": 94107}`, `{"zip": 194107}`},
		{"cafe", `"un Caf\u00e9"`, `"cafard"`},
		{"café", "\"“cafe\u0301”\"", `"caf"`},
		{"KIRMIZI", `"kırmızı"`, `"kırmak"`},
		{"ışık", `"Işık"`, `"aşık"`},
		{"lodz", `"Łódź"`, `"łód"`},
		{"Tromsø", `"tromso"`, `"troms"`},
		{"hvilken sø", `"ved en sø"`, `"ved en skov"`},
		{"quel thé", `"du thé"`, `"du lait"`},
		{"Geburtstag", `"Ge\u00adburts\u00adtag"`, `"Geburts tag"`},
		{"北京", `"北\u00ad京"`, `"北 京"`},
		{"STRASSE", `"Straße"`, `"Strauß"`},
		{"gpu", `"新しいＧＰＵです"`, `"cpu"`},
		{"ёлки", `"Купил ЕЛКУ"`, `"ел"`},
		{"мой", `"мой"`, `"дом"`},
		{"καφές", `"ΚΑΦΕΣ"`, `"τσάι"`},
		{"كتاب", `"كِتَاب"`, `"كلب"`},
		{"किताब", `"मेरी किताब"`, `"कातिब"`},
		{"北京", `"我住在北京。"`, `"我住在东京，在北方"`},
		{"猫", `"养了一只猫"`, `"养了一只狗"`},
		{"我的猫叫什么", `"猫很可爱"`, `"今天下雨"`},
		{"コーヒーが好き", `"ｺｰﾋｰ"`, `"ビール"`},
		{"고양이", `"고양이를 키운다"`, `"강아지"`},
		{"차가 뭐야", `"차는 파란색이다"`, `"차이가 크다"`},
		{"집에서는", `"우리 집"`, `"편집"`},
		{"책을", `"책입니다"`, `"책상"`},
		{"개들이", `"개와 산다"`, `"개발"`},
		{"사과", `"사과를 샀다"`, `"회사 사람"`},
		{"شای", `"شاي"`, `"شارع"`},
		{"کتاب", `"كتاب"`, `"كلب"`},
		{"مدرسه", `"مدرسة"`, `"مدينة"`},
		{"مستشفي", `"مستشفى"`, `"مستقبل"`},
		{"احمد", `"أحمد"`, `"محمود"`},
		{"جميل", `"جمـــيل"`, `"جبل"`},
		{"۲۰۲۷", `"٢٠٢٧"`, `"٢٠٢٦"`},
		{"2027", `"٢٠٢٧"`, `"٢٠٢٦"`},
		{"بيت", `"البيت كبير"`, `"البنت"`},
		{"بالبيت", `"بيت"`, `"بنت"`},
		{"كتاب", `"كتابها"`, `"باب"`},
		{"กาแฟ", `"ฉันชอบกาแฟ"`, `"ฉันชอบชา"`},
	} {
		if hits := new(Scale).Text(c.query, numbered(c.miss, c.match), 10); len(hits) != 1 || hits[0].ID != 1 {
			t.Errorf("%q should find %s and not %s, but found %v", c.query, c.match, c.miss, hits)
		}
	}
	if hits := new(Scale).Text("?! 🙂", numbered(`"?! 🙂"`), 10); len(hits) > 0 {
		t.Errorf("a query without words found %v", hits)
	}
}

func TestTheArabicArticleChangesNoTerm(t *testing.T) {
	for word := range strings.FieldsSeq("بيت وردة ألوان كتاب بستان فندق لبن سيارة والدة حب معلمون يد") {
		for _, article := range articles {
			if bare, with := queryTerms(word), queryTerms(article+word); len(bare) != 1 || !slices.Equal(bare, with) {
				t.Errorf("%s gives %q, and %q after %s", word, bare, with, article)
			}
		}
	}
}

func TestEveryLatinLetterWithAMarkFoldsToItsBase(t *testing.T) {
	marked, letters := regexp.MustCompile(`^LATIN (?:SMALL|CAPITAL) LETTER (?:DOTLESS ([A-Z])\b|([A-Z]) WITH )`), 0
	for r := range rune(1 << 16) {
		name := runenames.Name(r)
		if found := marked.FindStringSubmatch(name); found != nil && !strings.Contains(name, "WITH SMALL LETTER") {
			letters++
			if base, folded := strings.ToLower(found[1]+found[2]), fold(string(r)); !strings.HasPrefix(folded, base) {
				t.Errorf("%s folds to %q", name, folded)
			}
		}
	}
	if letters < 500 {
		t.Errorf("only %d letters were tried", letters)
	}
}

func TestScoresAreBM25(t *testing.T) {
	hits := new(Scale).Text("tea cake", numbered(`"tea tea milk"`, `"tea"`, `["cake", "tea"]`, `"milk milk"`), 10)
	part := func(holders, count, length float64) float64 {
		return math.Log(1+(4-holders+0.5)/(holders+0.5)) * count * 1.9 / (count + 0.9*(0.6+0.4*length/2))
	}
	want := []Hit{{2, part(1, 1, 2) + part(3, 1, 2)}, {0, part(3, 2, 3)}, {1, part(3, 1, 1)}}
	if !slices.EqualFunc(hits, want, func(a, b Hit) bool { return a.ID == b.ID && math.Abs(a.Score-b.Score) < 1e-12 }) {
		t.Errorf("got %v, want %v", hits, want)
	}
}

// The sieve and the path for ASCII are only short cuts.
func TestEveryTextIsFoundByItsTerms(t *testing.T) {
	pieces := strings.Split(`a|Y|d|e|i|s|ing|ed|ies|ly|7| |,|"|\|é|É|ß|ж|и|Й|ﬁ|ᄀ|ᅡ|ำ|ก|ая|猫|ｶ|ﾞ|ー|’|`+"\u0301|\u0306|\u00ad|ł|ı|\n", "|")
	rapid.Check(t, func(t *rapid.T) {
		text := strings.Join(rapid.SliceOf(rapid.SampledFrom(pieces)).Draw(t, "text"), "")
		value, _ := json.Marshal(text)
		for _, term := range queryTerms(text) {
			if postings, _ := newCounter([]string{term}).count(value); len(postings) != 1 {
				t.Fatalf("%q is not found in %s", term, value)
			}
		}
	})
}

// plainCount is a counter without short cuts.
func plainCount(text string) (counts map[string]uint32, length uint32) {
	a, counts := commonAlphabet(), map[string]uint32{}
	a.eachRun(text, func(run string, of kind) {
		if of == spaced {
			counts[stem(fold(run))]++
			length++
			return
		}
		if noun, ok := shortNoun(a.normal(run)); ok {
			counts[noun]++
		}
		for run = a.normal(run); run != ""; length++ {
			end := a.endOfCharacter(run, 0)
			if counts[run[:end]]++; end < len(run) {
				counts[run[:a.endOfCharacter(run, end)]]++
			}
			run = run[end:]
		}
	})
	return counts, length
}

func TestShortCutsChangeNoCount(t *testing.T) {
	pieces := strings.Split(`a|Y|z|Z|ing|0|9|/|:|@|[|{| | |, |é|ß|ж|Ж|и|Й|ё|е|ая|ть|Σ|ς|ά|أ|ل|ال|ی|ـ|٢|차|는|ש|क|ि|ᄀ|ᅡ|ก|ำ|猫|犬|が|𠮷|ｶ|ﾞ|。|’|`+
		"`|\u0301|\u0306|\u00ad|ł|Ø|ı|\n|"+strings.Repeat("x", 61), "|")
	piece := rapid.OneOf(rapid.SampledFrom(pieces), rapid.SampledFrom(pieces), rapid.StringOfN(rapid.RuneFrom(nil, unicode.L, unicode.N, unicode.M), 1, 1, -1))
	rapid.Check(t, func(t *rapid.T) {
		text := strings.Join(rapid.SliceOf(piece).Draw(t, "text"), "")
		value, _ := json.Marshal(text)
		counts, length := plainCount(text)
		for _, term := range queryTerms(text) {
			postings, gotLength := newCounter([]string{term}).count(value)
			if want := []posting{{0, counts[term]}}; !slices.Equal(postings, want) || gotLength != length {
				t.Fatalf("%q in %s: %v of %d words, want %v of %d", term, value, postings, gotLength, want, length)
			}
		}
	})
}

func TestMoreMatchesThanAreHeld(t *testing.T) {
	const query = "0 1 2 3 4 5 6 7"
	digits := func(random *rand.Rand, from, below int) string {
		return fmt.Sprint([]int{from + random.IntN(below-from), from + random.IntN(below-from), from + random.IntN(below-from), 9})
	}
	for name, c := range map[string]struct {
		value func(random *rand.Rand, i int) string
		scans int
	}{
		"even": {func(r *rand.Rand, i int) string { return strings.Repeat(digits(r, 0, 8), 1+i%997/996*3) }, 1},
		// What looks weakest at first, being all alike, is the rarest in the end.
		"drifting": {func(r *rand.Rand, i int) string {
			if i < maxPostings/8 {
				return "[0, 1, 2, 3]"
			} else if i < maxPostings/4 {
				return "[4, 5, 6, 7, 4]"
			}
			return digits(r, 4, 8)
		}, 2},
	} {
		random, values := rand.New(rand.NewPCG(1, 2)), make([]string, maxPostings)
		for i := range values {
			values[i] = c.value(random, i)
		}
		all, scans := numbered(values...), 0
		got := new(Scale).Text(query, func(yield func(uint64, []byte) bool) { scans++; all(yield) }, 10)
		// One that keeps every hit can do without none.
		if want := new(Scale).Text(query, all, len(values))[:10]; scans != c.scans || !slices.Equal(got, want) {
			t.Errorf("%s: %d scans found %v, want %v", name, scans, got, want)
		}
	}
}

func TestLengthIsInWords(t *testing.T) {
	for value, want := range map[string]uint32{`""`: 0, `"a, bc  d"`: 3, `"naïve café’s x"`: 4, `"go去北京 ok"`: 5, `{"a b": [1.5, "é"]}`: 3} {
		if _, length := newCounter([]string{"x"}).count([]byte(value)); length != want {
			t.Errorf("%s has %d words, want %d", value, length, want)
		}
	}
}

func TestFuse(t *testing.T) {
	got := new(Scale).Fuse([]Hit{{1, 8}, {2, 6}, {5, 2}}, []Hit{{3, 0.75}, {2, 0.5}, {1, -0.25}, {4, -0.25}}, 4)
	if want := []Hit{{2, 0.75}, {3, 0.5}, {1, 0.5}, {5, 0.125}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if got := new(Scale).Fuse(nil, []Hit{{1, 0.25}}, 4); !slices.Equal(got, []Hit{{1, 0.5}}) {
		t.Errorf("one embedding alone gives %v", got)
	}
}

func FuzzText(f *testing.F) {
	f.Add("Painted 猫が", `{"a": ["paints\n", 1.5e3, "\ud800猫"]}`)
	f.Fuzz(func(t *testing.T, query, value string) {
		for _, hit := range new(Scale).Text(query, numbered(value, `""`), 2) {
			if !(hit.Score > 0) || math.IsInf(hit.Score, 0) {
				t.Errorf("the score is %v", hit.Score)
			}
		}
	})
}

func BenchmarkText(b *testing.B) {
	for name, script := range map[string]struct {
		first, letters rune
		gap            string
	}{"Latin": {'a', 26, " "}, "Cyrillic": {'а', 32, " "}, "Han": {'一', 3000, ""}} {
		random := rand.New(rand.NewPCG(1, 2))
		vocabulary := make([]string, 10_000)
		for i := range vocabulary {
			for range 2 + random.IntN(6) {
				vocabulary[i] += string(script.first + random.Int32N(script.letters))
			}
		}
		zipf := rand.NewZipf(random, 1.1, 2, uint64(len(vocabulary)-1))
		text := func(size int) (text string) {
			for len(text) < size {
				text += vocabulary[zipf.Uint64()] + script.gap
			}
			return text
		}
		values := make([]string, 3000)
		for i := range values {
			values[i] = fmt.Sprintf(`{"text": %q}`, text(385))
		}
		query, all := text(40), numbered(values...)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				new(Scale).Text(query, all, 10)
			}
		})
	}
}
