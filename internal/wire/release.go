package wire

// Release answers the question whether a release can go on.
type Release struct {
	Signal   Signal    `json:"signal"` // the gravest of the findings'
	Headline string    `json:"headline"`
	Findings []Finding `json:"findings"` // gravest first
}

// A Signal tells an operator whether to take the next step.
type Signal string

// The signals.
const (
	Go   Signal = "go"
	Wait Signal = "wait" // something is under way, or the cluster has no slack
	Stop Signal = "stop" // something is broken
)

// Signals lists them, gravest first.
var Signals = []Signal{Stop, Wait, Go}

// A Finding is one fact that bears on a release.
type Finding struct {
	Signal Signal `json:"signal"`
	Fact   string `json:"fact"`
	Advice string `json:"advice"` // commands are in backquotes
}
