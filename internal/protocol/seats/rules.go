// Package seats lets a witness's new signing record take the place of the last by way of the log.
//
// The record asks the leader for its witness's seat, and a statement carries that request. Its number bounds what any earlier
// record can have signed, and its signers keep the request, which is the record's notice. Nobody checks a request before signing:
// only its own witness acts on it, and only if that witness's key has signed it.
//
//   - rules.go has the rules, under the numbers of journal/seats.md. model/seats checks them;
//   - request.go is the form in which a statement carries requests;
//   - queue.go is the leader's side. The witness's is seat.go in package witness.
package seats

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

// Bar is rule 3. A record whose request is in that certified statement signs once its head has reached the number returned.
// The request was made before the statement, and no record signs more than a window past its head.
func Bar(statement uint64) uint64 {
	return statement + cosign.Window - 1
}

// Displaces is rule 4. The notice of any other record, unless that is an earlier one, shows that a record has been replaced.
func Displaces(shown, own wire.Incarnation) bool {
	return shown.Number >= own.Number && shown != own
}

// Vouches is part of rule 6. A mirror mends no copy of a later record than its own, or of a rival.
func Vouches(mirrored, copied wire.Incarnation) bool {
	if mirrored.Number != copied.Number {
		return mirrored.Number > copied.Number
	}
	return mirrored == copied || copied.Nonce == 0
}
