package peer

// The numbers are on the wire: add to a block, and never reuse one.

// Connections and identity.
const (
	KindPing Kind = 1 + iota
	KindNeighbours
	KindRenew
	KindForward
	KindRoundTrips
	KindSitesHeard
	KindMoved
	KindStanding
)

// A box's word that it is short of CPU.
const KindLate Kind = 13

// The ledger.
const (
	KindRaft Kind = 16 + iota
	KindLedgerPoll
	KindLedgerSnapshot
	KindLedgerStanding
	KindLedgerPropose
	KindLedgerSave
	KindLedgerNews
	KindLedgerHead
	KindLedgerDate
	KindLedgerRehearse
	KindLedgerPush
)

// The newest format of the ledger that a box's build knows.
const KindLedgerFormat Kind = 130

// A voter's log, for one that has restarted.
const KindLedgerLend Kind = 35

// A trusted box's excerpt of the catalogue, for one that is behind.
const KindLedgerExcerpt Kind = 230

// Kind 36 is retired.

// A forced recovery's order to stop the epoch that it is to follow.
const KindLedgerHalt Kind = 39

// Floor copies that the ledger doesn't name.
const (
	KindUnnamedCopies Kind = 43 + iota // 40 to 42 are retired
	KindAskUnnamed
)

// Publishing and custody.
const (
	KindStage Kind = 48 + iota
	KindUnstage
	KindReadBack
	KindAsk
	KindAdopt
	KindCompare
	_ // these three were in use before format 4
	_
	_
	KindRelay
	KindWanted
	KindInventory
	KindPull
	KindCensus
)

// A census for a holder that is behind, and so is sent the records.
const KindCensusByRecord Kind = 37

// A pull that says more than a name.
const KindPullRequest Kind = 170

// Custody by copyset.
const (
	KindCustodyProbe Kind = 211 + iota
	KindSecondProbe
	KindCustodyReport
	KindMove
	KindBundle
	KindVouch
	KindStandIn
	KindLetter
	KindSilence
	KindFiller
)

// Reads and placement.
const (
	KindHave Kind = 80 + iota
	KindClaim
	KindAskChunks
	KindChunkData
	KindNoChunks
	_ // the gossip of format 5
	KindConfirmClaim
	KindHandover
	KindUplinkQueue
	KindTurnedBack
	KindCallOff
)

// What neighbouring sites hold, read and have learned.
const (
	KindGossip Kind = 233 + iota
	KindLessons
)

// Standing orders.
const (
	KindOrder Kind = 181 + iota
	KindOrderEnd
	KindOrderRegister
	KindParcel
)

// Services.
const (
	KindServiceCall Kind = 96 + iota
	KindServiceRest
	KindServiceProbe
	KindServiceFind
	KindServiceRegister
	KindServiceInvite
	KindServiceLog
	KindServiceReadLog
	KindServiceClient
)

// Operators' questions.
const (
	KindCopies Kind = 112 + iota
	KindHealth
	KindBoxOverview
	KindSiteOverview
	KindBoxHistory
	KindSiteHistory
	KindWatch
	KindWatchFor
	KindFindings
	KindLog
)

// A trusted box's order to drain.
const KindDrain Kind = 244

// What has been read at a box, or at some boxes of its site.
const (
	KindBoxUsage Kind = 245 + iota
	KindSiteUsage
)

// Steering.
const (
	KindRiderAddress Kind = 128 + iota
	KindFloating
)

// The connections to a floating address, for the boxes that may take it over.
const KindFloatingRiders Kind = 132

// The riders' certificate.
const (
	KindRiderKey Kind = 136 + iota
	KindRiderCertificate
)

// Trusted holders.
const (
	KindKeptSurvey Kind = 155 + iota
	KindKeep
	KindChallenge
	KindFloorLost
	KindOfferTrash
	KindReadTrash
)

// Lost and found.
const (
	KindLedgerAdopt Kind = 150 + iota
	KindSalvage
)

// Part names what a kind of message is for, as an operator would divide a box's traffic.
func (k Kind) Part() string {
	switch {
	case k == KindAskChunks || k == KindChunkData || k == KindNoChunks || k == KindTurnedBack || k == KindCallOff || k == KindStage || k == KindRelay || k == KindSalvage || k == KindBundle || k == KindParcel:
		return "objects"
	case k >= KindOrder && k < KindParcel || k >= KindGuesses && k <= KindCannotWrite || k == KindGossip || k == KindLessons:
		return "placement"
	case k == KindLedgerAdopt:
		return "ledger"
	case k >= KindCustodyProbe && k <= KindFiller:
		return "custody"
	case k == KindForward:
		return "relayed"
	case k < KindRaft:
		return "mesh"
	case k < KindStage:
		return "ledger"
	case k < KindHave || k >= KindKeptSurvey && k <= KindReadTrash:
		return "custody"
	case k < KindServiceCall:
		return "placement"
	case k < KindCopies:
		return "services"
	}
	return "operators"
}
