package link

import (
	"math/rand/v2"
	"time"

	"gavel/internal/pb"
)

const (
	// A second silence soon after the first is probably load, which moving makes worse. So each doubles the patience,
	// and each quiet spell undoes one doubling.
	mostDoublings = 3
	quietSpell    = 4 * time.Second
	// What a replica asked for no longer holds once its stream has been idle for this long.
	askLapsesAfter = 2 * time.Second
	mostGranted    = 2 * time.Second
	leastBenefit   = 500 * time.Millisecond
	// A crowd's dials are slow because there are so many, and a second dial each would double them.
	headStartInCrowd = 1500 * time.Millisecond
	// A dial takes as many packets as this many frames, and a network with a firm pace has none to spare.
	pacesToDial       = 3
	longestFirstPause = 3 * time.Second
)

// patience is how long a replica that owes an answer may be silent before another is sought.
type patience struct {
	least       time.Duration
	silences    int
	lastSilence time.Time
	asked       time.Duration // by the last frame, however old: it tells of the crowd that would move with this stream
	askedAt     time.Time
	isInCrowd   bool          // also by the last frame
	firmPace    time.Duration // likewise
}

func (p *patience) grant(frame *pb.Replies) {
	p.asked = min(time.Duration(frame.PatienceMs)*time.Millisecond, mostGranted)
	p.askedAt, p.isInCrowd = time.Now(), frame.Crowded
	if p.firmPace = 0; frame.FirmPace {
		p.firmPace = time.Duration(frame.PaceMs) * time.Millisecond
	}
}

// firstPause is how long to wait before dialling, when the stream has broken or been sent away.
func (p *patience) firstPause() time.Duration {
	return rand.N(min(pacesToDial*p.firmPace, longestFirstPause) + 1)
}

// headStart is how long a dial has before another joins it.
func (p *patience) headStart() time.Duration {
	if p.isInCrowd {
		return headStartInCrowd
	}
	return max(p.now(), p.asked) / 2
}

// benefitOfDoubt is how long a silent stream stays in use while no other can be had.
func (p *patience) benefitOfDoubt() time.Duration {
	if p.isInCrowd {
		return 2 * max(headStartInCrowd, p.asked)
	}
	return max(leastBenefit, 2*p.asked)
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
