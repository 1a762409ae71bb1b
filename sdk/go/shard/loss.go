package shard

import (
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
)

// lossOption ends the reasons of the quarantines that a person can end, and no others.
const lossOption = "--accept-data-loss"

// errMustDeclareLoss ends a session, since the cluster heeds the declaration of a loss only in a new one.
var errMustDeclareLoss = errors.New("gavel: the cluster must be told of the loss")

// judgeLoss fails unless a person has accepted the very loss that the quarantine describes. Its text says how much was
// acknowledged, or which transaction is lacking, so a checksum of it names no later loss.
func (l *ledger) judgeLoss(quarantine error) error {
	word := fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(quarantine.Error())))
	if !strings.HasSuffix(quarantine.Error(), lossOption) {
		return quarantine
	}
	if l.acceptedWord != word {
		return fmt.Errorf("%w, which in Go is AcceptDataLoss: %s", quarantine, word)
	}
	l.hasAcceptedLoss = true
	return nil
}
