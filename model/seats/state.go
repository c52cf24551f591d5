// Package seats is a model of the rule by which a signing record takes its witness's seat. It shares no code with the product.
//
// It follows one key through all the folders that it ever has. The other witnesses are a threshold that will certify anything.
// That loses nothing: two certificates can conflict only if one honest key has signed both branches, and a roster
// that has no witness to spare stops with this one.
//
// Begin with rules.go. journal/seats.md says what the model has shown.
package seats

const (
	maxFolders = 4
	// maxNumbers leaves room for the statements that a rescue adds to the longest log.
	maxNumbers  = 24
	maxRequests = 10
	// clockStep is how far the clock moves between two new records. No folder is renewed that often meanwhile.
	clockStep = 8
)

// A name tells one signing record of the key from another. The zero name is that of the record that keygen makes.
type name struct {
	rank  uint8 // the clock's reading for a new record, and one more than its source's for an heir
	nonce uint8 // random, and so unique; 0 until the record tells anyone its name
}

// forged is a name that the key has never signed.
var forged = name{rank: 255, nonce: 255}

// numbers is a set of statement numbers.
type numbers uint32

// span returns the numbers above from, up to and with to.
func span(from, to uint8) numbers { return (2<<to - 1) &^ (2<<from - 1) }

// A record is what a folder holds for signing and keeping. Backups, exports and the mirror hold the same.
type record struct {
	name    name
	votes   numbers // at which it knows what the key has signed
	sitsOut bool    // it does not know how far the key has signed
	barred  uint8   // it signs only on a head that has reached this
	untold  bool    // fewer than a threshold may know its name
	keeper  keeper
}

// A keeper is a witness's part in the authority's consensus, for one statement.
type keeper struct {
	promised  ballot
	drafted   ballot // under which draft was kept, or 0
	draft     ballot // a draft goes by the ballot that first made it
	forgetful bool
}

// A folder is a data folder, with the process that may be running from it.
type folder struct {
	record
	head     uint8 // of its ledger
	exported bool
	blank    bool // it began empty, sits out, and has told nobody its name

	runs      bool
	sampled   bool  // its peers have answered since it started
	startedAt uint8 // the log's length when its sit-out began; 0 once that has ended

	// whole is no part of the product. It says that nothing has happened for which the log may have to do without this folder.
	whole bool
}

// A copied record is one in a backup, an export or the mirror.
type copied struct {
	record
	exists bool
	head   uint8
	whole  bool
}

// A ballot ranks the honest authority's leaders, from 1.
type ballot uint8

// A leader is one ballot's progress with the one statement that keepers are asked about.
type leader struct {
	answered, kept witnesses
	found          keeper // the highest draft among the answers
	draft          ballot // 0 until its claim is done
	knows          name   // the newest name that it has read in the log
}

// witnesses is a set of the honest ones: the key, and its two peers. The fourth lies, and counts for everyone.
type witnesses uint8

const theKey witnesses = 1 << 2

// A state is all that can change.
type state struct {
	top      uint8            // the number of the newest certified statement
	seats    [maxNumbers]name // that each statement gives, or the zero name
	handover uint8            // the number of the statement that hands over to a roster with no spare, or 0

	folders  [maxFolders]folder
	made     uint8 // how many of those there are
	requests [maxRequests]name
	asked    uint8 // how many of those there are. Anyone may have kept them
	clock    uint8
	told     name // the highest that a threshold of the peers keep

	mirror, backup, export copied
	oldProgram             bool // the witness runs cb358474, which reads no seat

	leaders [2]leader
	peers   [2]keeper
	stamped ballot // the first draft that was stamped, or 0

	signed numbers // that any piece of the key has covered
	used   faults
	broken breach
}

// faults counts, or bounds, what can go wrong.
type faults struct {
	losses    uint8 // starts from an empty folder. The earlier folder may come back
	restores  uint8 // from a backup, into a new folder that knows that it is a copy
	imports   uint8
	starts    uint8 // of a folder that has run before
	boots     uint8 // which lose the mirror
	programs  uint8 // rollbacks and upgrades of the witness
	snapshots uint8 // restores that nothing shows
}

// A breach is a set of broken promises.
type breach uint8

const (
	// signsTwice is a piece at a number for which another folder has given one. The authority can make the two differ.
	signsTwice breach = 1 << iota
	// twoStamps is two statements at one number from an honest authority.
	twoStamps
	// deadEnd is a log that needs the witness, and cannot go on, although its disk has not failed.
	deadEnd
	// staysOut is a witness that does not sign again in time, although the log goes on.
	staysOut
)

// A sight is a set of situations that a world must reach, so that no promise holds for lack of them.
type sight uint16

const (
	seatedSigns     sight = 1 << iota // a record that the log has seated
	sitOutEnds                        // by the clock, with no seat
	heirTold                          // by the log, and not by its own notices
	heirSigns                         // a mended copy or an import
	displacedByLog                    // a folder reads that it has been replaced
	displacedByPeer                   // or is told so
	handedOver
	readmitted
	adopted // a leader finds another's draft
)
