package main

import "github.com/lanternway/lethe/internal/verify/check"

var recallBugs = []bug{
	{
		name: "dead-rows-sway-scores", promise: check.Gone,
		mistake: "A search by text leaves dead rows out of its hits, but not out of its statistics.",
		edits: []edit{
			{"store/barrier/barrier.go",
				`// Judge returns`,
				"func (o *Owner) Unjudged(row *Row) Live { return Live{o, row, row.deadline} }\n// Judge returns"},
			{"store/shard/query/search.go",
				`return s.byText(scale, s.hits(), keep)`,
				`return s.byText(scale, func(yield func(hit) bool) {
					s.owner.Rows(s.view.Names.Reach(s.scope, false), s.walk.next)(func(row *barrier.Row) bool { return yield(hit{Live: s.owner.Unjudged(row)}) })
				}, keep)`},
		},
		test: test{"store/shard", "TestDeadRecordsSwayNoScore"},
	},
	{
		name: "resent-put-undoes-erase", promise: check.Gone,
		mistake: "A put that is sent again without an id is taken for a new one.",
		edits:   []edit{{"store/shard/write.go", `st.rememberContent(o, req, response.Results)`, ``}},
		test:    test{"store/shard", "TestAResentPutIsRefusedForAMinuteAfterAnErase"},
	},
	{
		name: "resent-put-forgets-other-name", promise: check.Gone,
		mistake: "During a re-key, a put that is sent again is held only to the erases of the name that it gives.",
		edits:   []edit{{"store/shard/resent.go", `o.Erased(since, req.NameOf(op), barrier.Lineage{}, written)`, `since.Covers(o.Hasher, []memory.Name{req.NameOf(op)}, written)`}},
		test:    test{"store/shard", "TestAResentPutIsRefusedAfterAnEraseOfItsOtherName"},
	},
	{
		name: "doubt-follows-rename", promise: check.Linearizable,
		mistake: "A client sends an unanswered write to its owner's new place, although the former place remembers it.",
		edits:   []edit{{"session/inquiry.go", `case q.sent && remembered:`, "case q.sent:\ncase false:"}},
		test:    test{"session", "TestAWriteInDoubtFollowsItsOwnerOnlyIfTheFormerPlaceNeverHadIt"},
	},
}
