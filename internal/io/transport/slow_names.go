package transport

import (
	"context"
	"net"
	"sync"
	"time"
)

// While a name server is silent, each lookup takes longer than many calls have. So the
// process remembers the answers that were slow to come, and renews them as it uses them.
const (
	slowLookup     = 250 * time.Millisecond
	slowAnswerLife = time.Minute
)

var slowAnswers sync.Map // of slowAnswer, by name

type slowAnswer struct {
	ips   []net.IPAddr
	until time.Time
}

// WithTimeoutAfterLookup is context.WithTimeout for a call to these addresses. Its time begins once their names are known.
func WithTimeoutAfterLookup(ctx context.Context, limit time.Duration, addresses ...string) (context.Context, context.CancelFunc) {
	var lookups sync.WaitGroup
	for _, address := range addresses {
		if name := hostName(address); name != "" && recall(name) == nil {
			lookups.Go(func() { lookUp(ctx, name) })
		}
	}
	lookups.Wait()
	return context.WithTimeout(ctx, limit)
}

// lookUp leaves it to the dial to report a failure.
func lookUp(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	began := time.Now()
	if ips, err := net.DefaultResolver.LookupIPAddr(ctx, name); err == nil && time.Since(began) >= slowLookup {
		slowAnswers.Store(name, slowAnswer{ips, time.Now().Add(slowAnswerLife)})
	} else if err == nil {
		slowAnswers.Delete(name)
	}
}

func recall(name string) []net.IPAddr {
	if known, ok := slowAnswers.Load(name); ok && time.Now().Before(known.(slowAnswer).until) {
		return known.(slowAnswer).ips
	}
	return nil
}

func dialByName(ctx context.Context, dialer net.Dialer, address string) (socket net.Conn, err error) {
	name, port, _ := net.SplitHostPort(address)
	ips, began := recall(name), time.Now()
	if dialer.Resolver != nil { // the answers are the machine's
		ips = nil
	}
	for _, ip := range ips {
		if socket, err = dialer.DialContext(ctx, "tcp", net.JoinHostPort(ip.String(), port)); err == nil {
			break
		}
	}
	if ips == nil {
		dialer.Timeout = lookupTimeout
		socket, err = dialer.DialContext(ctx, "tcp", address)
	}
	if dialer.Resolver == nil && (ips != nil || time.Since(began) >= slowLookup) {
		go lookUp(context.WithoutCancel(ctx), name)
	}
	return socket, err
}
