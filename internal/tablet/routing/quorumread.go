package routing

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/wire"
)

const (
	// spareMemberCount members beyond the fastest quorum are asked at once. One is random, so that all are measured.
	spareMemberCount = 2
	// maxReaderCount bounds the members that run one read.
	maxReaderCount = 3
	// minReaderDelay is the least time that the first reader gets beyond the positions of a quorum.
	minReaderDelay = time.Millisecond
)

// quorumRead asks one member, the reader, for an answer, and a quorum for the positions of their logs. If the reader is
// late, lags or refuses, the member with the highest log becomes the next. replica.ReadTally decides what is confirmed.
type quorumRead struct {
	route  *route
	method string
	body   []byte
	hedge  *hedgeDelay
	// delay is the time after which all members are asked.
	delay time.Duration
	// isHedge means that the leader is late already.
	isHedge bool
	// onDelay is called, possibly more than once, when the leader might answer sooner.
	onDelay func()

	membership replica.Membership
	// members are ordered by their expected round trip.
	members      []*readMember
	replies      chan memberReply
	pendingCount int
	// readerCount members have been asked for an answer, and pendingReaderCount of them have not replied.
	readerCount, pendingReaderCount int
	// tallies has one entry per restore epoch, because the logs of different epochs cannot be compared.
	tallies map[uint32]*replica.ReadTally
	answers []memberReply
}

type readMember struct {
	peer              topology.Peer
	server            *serverState
	expectedRoundTrip time.Duration
	isAsked, isReader bool
	position          replica.LogPosition
}

type memberReply struct {
	wire.CallReply
	member       *readMember
	isFromReader bool
}

// fetchAnswer returns once an answer is confirmed, or nothing is left to wait for. After the end of ctx it sends
// nothing, but still measures its duration: the reads that are faster than the leader would be a biased sample.
func (read *quorumRead) fetchAnswer(ctx context.Context) (answer wire.CallReply, isConfirmed bool) {
	// The call to the leader finds the members of a new route.
	for !read.route.hasMembers() && ctx.Err() == nil {
		read.onDelay()
		_ = clock.Sleep(ctx, unresponsiveLeaderDelay)
	}
	if ctx.Err() != nil || runAttemptCheck(ctx) != nil || !read.askFastestQuorum(ctx) {
		read.onDelay()
		return answer, false
	}
	startedAt, lateTimer := time.Now(), time.NewTimer(read.delay)
	defer lateTimer.Stop()
	var readerTimeout <-chan time.Time
	for read.pendingCount > 0 || ctx.Err() == nil && read.hasUnaskedMember() {
		select {
		case reply := <-read.replies:
			if answer, isConfirmed := read.addReply(reply); isConfirmed {
				read.hedge.recordQuorumRead(time.Since(startedAt))
				return answer, true
			}
			if reply.isFromReader && reply.Disposition != wire.DispositionAnswered {
				read.onDelay()
			}
			switch {
			case !read.hasQuorumOfPositions():
			case read.pendingReaderCount == 0:
				read.askHighestMember(ctx)
			case readerTimeout == nil:
				readerTimeout = time.After(max(time.Since(startedAt)/2, minReaderDelay))
			}
		case <-readerTimeout:
			read.askHighestMember(ctx)
		case <-lateTimer.C:
			lateTimer.Reset(max(read.delay, min(time.Since(startedAt), probeInterval)))
			for _, member := range read.members {
				read.askMember(ctx, member, false)
			}
			if time.Since(startedAt) >= 2*read.delay {
				read.onDelay()
				read.askHighestMember(ctx)
			}
		}
	}
	read.onDelay()
	return answer, false
}

// askFastestQuorum reports false if the tablet has only one member.
func (read *quorumRead) askFastestQuorum(ctx context.Context) bool {
	var leaderID, readerID topology.NodeID
	read.membership, leaderID, readerID = read.route.startQuorumRead()
	if len(read.membership.Peers) < 2 {
		return false
	}
	read.rankMembers()
	read.replies = make(chan memberReply, len(read.members)+maxReaderCount)
	read.tallies = map[uint32]*replica.ReadTally{}
	var quorum []*readMember
	isInQuorum := func(id topology.NodeID) bool { return findMember(quorum, id) != nil }
	for len(quorum) < len(read.members) && !read.membership.HasQuorum(isInQuorum) {
		quorum = read.members[:len(quorum)+1]
	}
	// The leader has the highest log and the warmest cache, and the last reader is likely to come next in both.
	readers := []*readMember{findMember(quorum, leaderID), findMember(quorum, readerID)}
	for _, member := range slices.Concat(readers, read.members) {
		if member != nil && (!read.isHedge || member.peer.ID != leaderID) && read.askMember(ctx, member, true) {
			break
		}
	}
	askedCount := min(len(quorum)+spareMemberCount-1, len(read.members))
	for _, member := range read.members[:askedCount] {
		read.askMember(ctx, member, false)
	}
	if others := read.members[askedCount:]; len(others) > 0 {
		read.askMember(ctx, others[rand.IntN(len(others))], false)
	}
	// Its server's state then shows whether the leader has failed.
	if leader := findMember(read.members, leaderID); leader != nil {
		read.askMember(ctx, leader, false)
	}
	return true
}

func (read *quorumRead) rankMembers() {
	for _, peer := range read.membership.Peers {
		server := read.route.router.getServer(peer.ID)
		expected := max(server.getDelays())
		read.members = append(read.members, &readMember{peer: peer, server: server, expectedRoundTrip: expected})
	}
	slices.SortFunc(read.members, func(a, b *readMember) int {
		return cmp.Compare(a.expectedRoundTrip, b.expectedRoundTrip)
	})
}

func findMember(members []*readMember, id topology.NodeID) *readMember {
	if index := slices.IndexFunc(members, func(member *readMember) bool { return member.peer.ID == id }); index >= 0 {
		return members[index]
	}
	return nil
}

func (read *quorumRead) hasUnaskedMember() bool {
	return slices.ContainsFunc(read.members, func(member *readMember) bool { return !member.isAsked })
}

func (read *quorumRead) hasQuorumOfPositions() bool {
	return read.membership.HasQuorum(func(id topology.NodeID) bool {
		member := findMember(read.members, id)
		return member != nil && member.position.IsValid()
	})
}

// askHighestMember adds a reader: the fastest of the other members with the highest position.
func (read *quorumRead) askHighestMember(ctx context.Context) {
	var highest *readMember
	for _, member := range read.members {
		if !member.isReader && (highest == nil || highest.position.IsBefore(member.position)) {
			highest = member
		}
	}
	if highest != nil && read.readerCount < maxReaderCount {
		read.askMember(ctx, highest, true)
	}
}

// askMember reports whether it has started a call. The call outlives the read, because its round trip is a sample and
// its cancellation would cost another packet.
func (read *quorumRead) askMember(ctx context.Context, member *readMember, isReader bool) bool {
	if ctx.Err() != nil || member.isAsked && !isReader || !member.server.startCall() {
		return false
	}
	request := wire.CallRequest{Method: read.method, IsPositionRequest: !isReader, IsQuorumRead: isReader}
	if isReader {
		request.Body, member.isReader = read.body, true
		read.readerCount++
		read.pendingReaderCount++
	}
	member.isAsked = true
	read.pendingCount++
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		sentAt := time.Now()
		reply, err := read.route.sendRequest(ctx, path{node: member.peer}, request)
		member.server.finishCall(time.Since(sentAt), err)
		// A follower samples the time rarely, so its reading only corrects a router that has been suspended.
		shared := read.route.router.clock
		if reading := getReading(reply, sentAt); reply.UnixMicroseconds != 0 && shared.GetSkew(reading) > clock.MaxLag {
			shared.ApplyReading(reading)
		}
		read.replies <- memberReply{reply, member, isReader}
	}()
	return true
}

func (read *quorumRead) addReply(reply memberReply) (answer wire.CallReply, isConfirmed bool) {
	read.pendingCount--
	if reply.isFromReader {
		read.pendingReaderCount--
	}
	if !reply.Position.IsValid() {
		return answer, false
	}
	reply.member.position = reply.Position
	tally := read.tallies[reply.RestoreEpoch]
	if tally == nil {
		tally = &replica.ReadTally{}
		read.tallies[reply.RestoreEpoch] = tally
	}
	tally.AddPosition(reply.member.peer.ID, reply.Position)
	if reply.Disposition == wire.DispositionAnswered {
		read.answers = append(read.answers, reply)
	}
	read.route.noteMemberReply(reply.CallReply)
	for _, answer := range read.answers {
		if read.tallies[answer.RestoreEpoch].ConfirmsAnswer(answer.Membership, answer.Position) {
			read.route.noteReader(answer.member.peer.ID)
			return answer.CallReply, true
		}
	}
	return answer, false
}

func (r *route) hasMembers() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.membership.Peers) > 0
}

// startQuorumRead starts probes if the leader may have failed. They wake an idle tablet and find its next leader.
func (r *route) startQuorumRead() (membership replica.Membership, leaderID, readerID topology.NodeID) {
	r.mutex.Lock()
	membership, leaderID, readerID = r.membership, r.getLeaderID(), r.readerID
	_, unansweredDuration := r.router.getServer(leaderID).getDelays()
	needsProbes := leaderID == 0 || unansweredDuration > r.probeRoundTrip.GetTimeout()
	r.mutex.Unlock()
	if needsProbes {
		time.AfterFunc(probeInterval, r.addWaiter())
	}
	return membership, leaderID, readerID
}

// noteMemberReply keeps a route current whose calls do not reach its leader.
func (r *route) noteMemberReply(reply wire.CallReply) {
	r.mutex.Lock()
	if reply.Membership.Index > r.membership.Index {
		r.membership = reply.Membership
	}
	hasNewTerm := reply.Term > r.term
	r.mutex.Unlock()
	if hasNewTerm {
		time.AfterFunc(probeInterval, r.addWaiter())
	}
}

func (r *route) noteReader(id topology.NodeID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.readerID = id
}
