package link

import "sync"

// An address is busy once this many attempts are open to it. It is dark, or slow, or this process is.
const busyAtDials = 16

// dials counts the attempts that all the links of this process have open, by address.
var dials = dialCounts{open: map[string]int{}}

type dialCounts struct {
	mu   sync.Mutex
	open map[string]int
}

func (d *dialCounts) add(address string, change int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.open[address] += change; d.open[address] == 0 {
		delete(d.open, address)
	}
}

func (d *dialCounts) isBusy(address string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.open[address] >= busyAtDials
}
