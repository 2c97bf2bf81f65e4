package node

// drafts bounds the memory of the touches that are evaluated off the loop, over all shards.
// Each holds a copy of its values until it applies.
type drafts struct {
	weight  int
	waiting []waitingDraft
}

type waitingDraft struct {
	weight int
	begin  func()
}

// awaitDraft calls begin once there is room, or no other draft. An endDraft must follow.
func (n *Node) awaitDraft(weight int, begin func()) {
	if weight == 0 {
		begin()
		return
	}
	n.drafts.waiting = append(n.drafts.waiting, waitingDraft{weight, begin})
	n.beginDrafts()
}

func (n *Node) endDraft(weight int) {
	n.drafts.weight -= weight
	n.beginDrafts()
}

func (n *Node) beginDrafts() {
	d := &n.drafts
	for len(d.waiting) > 0 && (d.weight == 0 || d.weight+d.waiting[0].weight <= n.replicationBytes()) {
		next := d.waiting[0]
		d.waiting[0], d.waiting, d.weight = waitingDraft{}, d.waiting[1:], d.weight+next.weight
		next.begin()
	}
}
