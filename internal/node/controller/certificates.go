package controller

import (
	"fmt"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// raiseCertificateFloor logs a floor only if it bars no certificate that is in use.
func (c *Controller) raiseCertificateFloor(call *wire.Call, now time.Duration, reply func(wire.Reply)) {
	var err *memory.Error
	switch view := c.state.View(); {
	case !c.group.Ready(): // its state may lack a member
		err = ErrNotLeader
	case view.Orders.Fences.Store < memory.CertificateFloors: // the fence could rise before the call applies, unchecked
		err = memory.Errorf(memory.NeedsFloor, "a certificate floor needs store floor %d", memory.CertificateFloors)
	case call.CertificateFloor > view.Map.CertificateFloor:
		err = c.checkNoneBarred(call, now)
	}
	if err != nil {
		reply(wire.Reply{Err: err, Unlogged: true})
		return
	}
	c.enqueue(call, now, reply)
}

// inheritCertificateFloor has a restore wait until this cluster bars what the lost one did, or else refuses it.
func (c *Controller) inheritCertificateFloor(floor memory.Time, now time.Duration) error {
	if !c.Secure || floor <= c.state.View().Map.CertificateFloor {
		return nil
	}
	err := backup.ErrTooSoon
	if !c.AwaitsCheckIns(now) {
		c.raiseCertificateFloor(&wire.Call{Verb: wire.RaiseCertificateFloor, CertificateFloor: floor}, now, func(r wire.Reply) {
			if r.Err != nil && (r.Err.Code == memory.Conflict || r.Err.Code == memory.NeedsFloor) { // those come at once
				err = fmt.Errorf("the lost cluster had barred the certificates from before %s, so first run `lethe certs floor` here: %s", floor, r.Err.Message)
			}
		})
	}
	return err
}

func (c *Controller) checkNoneBarred(call *wire.Call, now time.Duration) *memory.Error {
	const renew = "copy the new files there, and try again in a few seconds"
	for _, member := range c.state.View().Map.Members {
		up, used := c.up(member.ID, now), c.reports[member.ID].Certificates
		switch {
		case member.Lost, !up && call.Evict:
		case !up:
			return memory.Errorf(memory.Conflict, "node %d is down, and may need a certificate that this would bar; start it, or give --evict and renew its files before it starts", member.ID)
		case used == nil:
			return memory.Errorf(memory.Conflict, "node %d reports no certificate; a certificate floor needs a cluster with --tls", member.ID)
		case used.Own.From < call.CertificateFloor:
			return memory.Errorf(memory.Conflict, "node %d still uses a certificate that this would bar; %s", member.ID, renew)
		case used.GatewayHost != "" && used.Gateway.From < call.CertificateFloor && !call.Evict:
			return memory.Errorf(memory.Conflict, "a gateway on %s still uses a certificate that this would bar; %s, or give --evict if it is not yours", used.GatewayHost, renew)
		}
	}
	return nil
}

// firstToExpire is nil unless some node has reported a certificate.
func (c *Controller) firstToExpire(nodes []wire.NodeStatus, now time.Duration) (first *wire.CertificateStatus) {
	present := c.group.Present(now)
	consider := func(dates wire.CertificateDates, user string) {
		if first == nil || dates.Until < first.Until {
			first = &wire.CertificateStatus{
				Until: dates.Until, SecondsLeft: int64(dates.Until.Sub(present) / time.Second), UsedBy: user, Floor: c.state.View().Map.CertificateFloor,
			}
		}
	}
	for _, node := range nodes {
		if node.Certificates == nil || present == 0 {
			continue
		}
		consider(node.Certificates.Own, fmt.Sprint("node ", node.ID))
		if host := node.Certificates.GatewayHost; host != "" {
			consider(node.Certificates.Gateway, "a gateway on "+host)
		}
	}
	return first
}
