package link

import "time"

const (
	// A second silence soon after the first is probably load, which moving makes worse. So each doubles the patience,
	// and each quiet spell undoes one doubling.
	mostDoublings = 3
	quietSpell    = 4 * time.Second
	// What a replica asked for no longer holds once its stream has been idle for this long.
	askLapsesAfter = 2 * time.Second
	mostGranted    = 2 * time.Second
)

// patience is how long a replica that owes an answer may be silent before another is sought.
type patience struct {
	least       time.Duration
	silences    int
	lastSilence time.Time
	asked       time.Duration // by the last frame, however old: it tells of the crowd that would move with this stream
	askedAt     time.Time
}

func (p *patience) grant(ms uint32) {
	p.asked, p.askedAt = min(time.Duration(ms)*time.Millisecond, mostGranted), time.Now()
}

func (p *patience) noteSilence() {
	p.silences, p.lastSilence = min(p.doublings()+1, mostDoublings), time.Now()
}

func (p *patience) doublings() int {
	return max(p.silences-int(time.Since(p.lastSilence)/quietSpell), 0)
}

// now is the patience for a wait that begins now.
func (p *patience) now() time.Duration {
	if time.Since(p.askedAt) > askLapsesAfter {
		return p.least << p.doublings()
	}
	return max(p.asked, p.least<<p.doublings())
}
