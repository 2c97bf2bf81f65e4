package bucket

import (
	"net"
	"net/http"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// Time implements backup.Clock, by the date of the store's reply.
func (s *s3) Time() (memory.Time, error) {
	if isThisMachine(s.once.EndpointURL().Hostname()) {
		return 0, nil
	}
	return s.replyDate()
}

func (s *s3) replyDate() (memory.Time, error) {
	_, header, err := s.get(identityName)
	if err != nil || header == nil {
		return 0, err
	}
	date, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		return 0, err
	}
	return memory.TimeOf(date), nil
}

// isThisMachine reports whether a store at that host would only repeat the node's own clock.
func isThisMachine(host string) bool {
	ips, _ := net.LookupIP(host) // a name that only a proxy knows is another machine's
	own, _ := net.InterfaceAddrs()
	isOwn := func(ip net.IP) bool {
		return ip.IsLoopback() || ip.IsUnspecified() || slices.ContainsFunc(own, func(address net.Addr) bool {
			network, ok := address.(*net.IPNet)
			return ok && network.IP.Equal(ip)
		})
	}
	return slices.ContainsFunc(ips, isOwn)
}
