package gavel

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"sync"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

// At least so many of the latest keys are in each keyTable, and at most twice as many.
const rememberedKeys = 1 << 16

// Letter case counts in every key but a UUID, a ULID, or one of those with .job-N.
var caselessKey = regexp.MustCompile(
	`^([[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}|[0-7][0-9A-HJKMNP-TV-Za-hjkmnp-tv-z]{25})(\.job-[0-9]+)?$`)

// unanswered has the keys whose writes have had an unknown outcome, each with the lineage that it was first sent to.
// That keeps such a key from being new to another lineage, after a restore from a backup.
type unanswered struct {
	mu sync.Mutex
	// Those of transactions' jobs are apart, so that they crowd out no call's own.
	own, jobs keyTable
	// The range of the lineages that have been noted.
	lowest, highest uint64
}

// lineageFor returns the only lineage that may take the keys of this request for new.
func (u *unanswered) lineageFor(key string, request *pb.Request, latest uint64) uint64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	isOther := func(lineage uint64) bool { return lineage != 0 && lineage != latest }
	if !isOther(u.lowest) && !isOther(u.highest) {
		return latest
	}
	for _, key := range append(jobKeys(request), foldCase(key)) {
		for _, lineage := range []uint64{u.own.get(key), u.jobs.get(key)} {
			if isOther(lineage) {
				return lineage
			}
		}
	}
	return latest
}

func (u *unanswered) note(key string, request *pb.Request, lineage uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if lineage == 0 {
		return
	}
	u.lowest, u.highest = min(cmp.Or(u.lowest, lineage), lineage), max(u.highest, lineage)
	u.own.note(foldCase(key), lineage)
	for _, key := range jobKeys(request) {
		u.jobs.note(key, lineage)
	}
}

// jobKeys returns the folded keys of the jobs that a request would enqueue, if it is a transaction.
func jobKeys(request *pb.Request) (keys []string) {
	transaction := request.GetSubmitTransaction().GetTransaction()
	for nth, job := range transaction.GetJobs() {
		keys = append(keys, foldCase(cmp.Or(job.GetKey(), fmt.Sprintf("%s.job-%d", transaction.GetKey(), nth))))
	}
	return keys
}

func foldCase(key string) string {
	if caselessKey.MatchString(key) {
		return strings.ToLower(key)
	}
	return key
}

type keyTable struct{ newer, older map[string]uint64 }

// get returns 0 for a key that is not there.
func (t *keyTable) get(key string) uint64 {
	return cmp.Or(t.newer[key], t.older[key])
}

func (t *keyTable) note(key string, lineage uint64) {
	first := cmp.Or(t.get(key), lineage)
	if t.newer == nil || len(t.newer) == rememberedKeys {
		t.newer, t.older = map[string]uint64{}, t.newer
	}
	t.newer[key] = first
}
