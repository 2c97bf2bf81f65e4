package memory

// A Version is a fleet's protocol version. The first is 1.
type Version uint32

// StoreVersion is this binary's version of the wire, the log entries and the disk.
const StoreVersion = SteadyVersion

// The store versions after the first, by what they brought. Each stays unused in
// a shard until its log has that fence.
const (
	DerivedVersion Version = 2 // records that name their sources, and go with them
	StrictVersion  Version = 3 // one meaning for each name; imports and renewals that the shard judges
	MendedVersion  Version = 4 // the fixes to version 3 that change what an entry does
	PlainVersion   Version = 5 // plain rules for imports, names and runs, which the leader decides and logs
	WholeVersion   Version = 6 // the fixes to version 5 that change what an entry does, most of them to keep threads whole
	CertainVersion Version = 7 // what the store cannot prove, it refuses; its rules are listed below
	SteadyVersion  Version = 8 // the fixes to version 7 that need a floor, such as moves that outlive a zone
)

// CountedSnapshots is the floor from which every binary counts the snapshots that it installs, and so notices a lost one.
const CountedSnapshots = WholeVersion

// The rules of version 7. Code that depends on one names the rule, and not the version.
const (
	// LoggedRefusals has the log remember a leader's refusal in an entry of its own.
	LoggedRefusals = CertainVersion

	// NamedModels keeps the name of its model with an embedding.
	NamedModels = CertainVersion

	// ProvenThreads refuses the writes of a record whose thread a conversion could not prove.
	ProvenThreads = CertainVersion

	// CheckedStarts has nodes that start tell each other which time they know to have been reached.
	CheckedStarts = CertainVersion

	// UnlistedDisks has receipts wait for a former disk that last ran before disks were listed.
	UnlistedDisks = CertainVersion

	// ClosedOwners has an owner's erase close the owner until somebody reopens them.
	ClosedOwners = CertainVersion

	// EraseFeed has each shard keep a ledger of its erases, with their references and keys.
	EraseFeed = CertainVersion

	// SignedProofs gives the cluster a key with which it signs the proofs of erases.
	SignedProofs = CertainVersion

	// OwnerStats counts an owner's live records and their bytes.
	OwnerStats = CertainVersion

	// OwnersByPrefix lists the owners who have a prefix, under either name of an open re-key.
	OwnersByPrefix = CertainVersion

	// OwnDeletes has a run's own delete excuse only itself.
	OwnDeletes = CertainVersion

	// ReturnedNames lets a guard follow a name that a re-key has given back to the record that had it.
	ReturnedNames = CertainVersion

	// WholeConversations refuses the erase of a part of a conversation, unless it asks for a part.
	WholeConversations = CertainVersion

	// KnownTemplates has the control group keep the lists of LangGraph owner templates that are in use.
	KnownTemplates = CertainVersion

	// Increments sends each shard's writes to the backup target, between its backups.
	Increments = CertainVersion

	// NamedBounds has a leader's claim name how long it binds the follower, which was always a second.
	NamedBounds = CertainVersion

	// LeaderZones lets an operator keep the shards' leaders in one zone.
	LeaderZones = CertainVersion

	// CertificateFloors lets an operator bar older certificates, and has nodes report theirs.
	CertificateFloors = CertainVersion

	// SparingRejoins lets one of five voters rejoin without one member's answer, and has nodes report whom they wait for.
	SparingRejoins = CertainVersion

	// Sidelines lets the control group sideline a silent node, so that its shards can rejoin without it.
	Sidelines = CertainVersion

	// Repairs lets a shard that has lost its majority go on from one replica.
	Repairs = CertainVersion

	// NarrowRekeys has the passes of a re-key visit only the rows that it concerns.
	NarrowRekeys = CertainVersion

	// WideFilters lets a filter have $or, $not, $exists, $contains, $icontains and conditions on times.
	WideFilters = CertainVersion

	// Rankings lets a search keep to some fields, and weigh its scores by age.
	Rankings = CertainVersion

	// RestoresAsk refuses a restore until the operator has said what its target cannot show.
	RestoresAsk = CertainVersion

	// ImportsAsk refuses a line that an import below store floor 6 may have had, until the operator accepts it.
	ImportsAsk = CertainVersion

	// PatientAttempts lets a request's frame ask to be held until its shard has a leader.
	PatientAttempts = CertainVersion

	// AnnexedBodies keeps large values and embeddings in segments, beside their owners' rows.
	AnnexedBodies = CertainVersion

	// EncryptedTargets lets a new backup target be encrypted.
	EncryptedTargets = CertainVersion

	// RestoredKeys keeps the API keys at the backup target, and has a revocation wait for that.
	RestoredKeys = CertainVersion

	// BackupsBeginAnew lets an operator's backup take the place of one that cannot be sealed.
	BackupsBeginAnew = CertainVersion

	// ByteRates gives each new API key a rate in bytes.
	ByteRates = CertainVersion

	// LinkedRows lets a node keep its rows in forms that store version 6 cannot read.
	LinkedRows = CertainVersion

	// TalliedDigests has a shard's digest take a sum of its rows' hashes, in place of the rows in order.
	TalliedDigests = CertainVersion
)

// The rules of version 8.
const (
	// KeptRetentions lets a backup keep its retention when the target gets a longer one.
	KeptRetentions = SteadyVersion

	// MisdatedErases has a restore that undoes a leap of the clocks keep the time that each receipt has.
	MisdatedErases = SteadyVersion

	// ProvenExtents marks a restore whose reported time is known to hold for every shard.
	ProvenExtents = SteadyVersion

	// ShownEpochs keeps with a write's outcome the epoch that it shows because the backup target lacks a later one.
	ShownEpochs = SteadyVersion

	// UnnotedPrunes has a restore that lacks a conversation's prune keep the pruned records in their thread.
	UnnotedPrunes = SteadyVersion

	// JointSwaps makes most of the voters that stay a quorum while a voter is replaced.
	JointSwaps = SteadyVersion

	// EscortedErases has an erase's evidence take its owner's latest records along.
	EscortedErases = SteadyVersion

	// LateCollisions rolls a re-key back if a repaired shard finds a collision after the move has been ordered.
	LateCollisions = SteadyVersion

	// NotedReceipts has the evidence hold what the feed and receipts say, so that a repair keeps that.
	NotedReceipts = SteadyVersion

	// MarkedStores has a node mark its store with the floor, so that older binaries stop before they open it.
	MarkedStores = SteadyVersion

	// ReportedZones has the map take the zone that a founder is started with.
	ReportedZones = SteadyVersion

	// KeyedTemplates keeps a list of templates for one owner only while that owner has a key.
	KeyedTemplates = SteadyVersion

	// UnauditedTemplates leaves the registrations of templates out of the audit trail.
	UnauditedTemplates = SteadyVersion

	// AimedFindings has an erase seek a live record only where its name led in the era that it is aimed at.
	AimedFindings = SteadyVersion

	// GuardedEvictions is the first binary that, as the control leader, keeps an evicting raise apart from moves.
	GuardedEvictions = SteadyVersion

	// FingerprintedModels has a repeat name the same models as the first request.
	FingerprintedModels = SteadyVersion

	// ExactFilters has a filter know a time without seconds, and tell the halves of surrogate pairs apart.
	ExactFilters = SteadyVersion

	// ClosedNames keeps a name closed when a re-key gives it to another owner.
	ClosedNames = SteadyVersion

	// FirstOwners has a re-keyed line say that its owner was never renamed, so that it passes more of other tenants' marks.
	FirstOwners = SteadyVersion
)

// OldestFloor is the lowest store floor at which a binary of this store version serves.
func (v Version) OldestFloor() Version { return v - 1 }

// EntryFloor is where a binary of this store version raises a cluster that is below its OldestFloor.
// From version 7 on that is its own: no older binary has logged that fence, so its conversions are free to be stricter.
func (v Version) EntryFloor() Version {
	if v >= CertainVersion {
		return v
	}
	return v.OldestFloor()
}

// A Fleet is a set of processes that share a floor.
type Fleet string

// The two fleets.
const (
	AppFleet   Fleet = "app"   // versioned by the customer's releases
	StoreFleet Fleet = "store" // versioned by the lethe binary
)

// Fleets lists both fleets.
var Fleets = [...]Fleet{AppFleet, StoreFleet}

// PerFleet holds one T for each fleet.
type PerFleet[T any] struct {
	App   T `json:"app"`
	Store T `json:"store"`
}

// Of returns the fleet's T.
func (p *PerFleet[T]) Of(fleet Fleet) *T {
	if fleet == StoreFleet {
		return &p.Store
	}
	return &p.App
}

// Versions is a version in each fleet: a process's own, or the floors.
type Versions = PerFleet[Version]
