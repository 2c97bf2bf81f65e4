package main

import "sync"

// A rota lets jobs take turns, so that one runs at a time.
type rota struct {
	waiting []chan struct{} // only the job whose turn it is touches it
}

// run returns when all jobs have ended.
func (r *rota) run(jobs []func()) {
	var all sync.WaitGroup
	for _, job := range jobs {
		turn := r.enqueue()
		all.Go(func() {
			<-turn
			job()
			r.handOn()
		})
	}
	r.handOn()
	all.Wait()
}

// yield returns when every other job has had a turn.
func (r *rota) yield() {
	turn := r.enqueue()
	r.handOn()
	<-turn
}

func (r *rota) enqueue() chan struct{} {
	turn := make(chan struct{})
	r.waiting = append(r.waiting, turn)
	return turn
}

func (r *rota) handOn() {
	if len(r.waiting) > 0 {
		next := r.waiting[0]
		r.waiting = r.waiting[1:]
		close(next)
	}
}
