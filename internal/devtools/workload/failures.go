package workload

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	maxWrongAnswerCount   = 20
	maxRefusalPeriodCount = 10_000
	// refusalPeriodGap is the longest time without a refusal inside one RefusalPeriod.
	refusalPeriodGap = 2 * time.Second
)

// Refusal is a request that failed without giving a wrong answer.
type Refusal struct {
	Endpoint           string
	Operation, Key     string
	StartTime, EndTime time.Time
	Err                error
}

func (refusal Refusal) String() string {
	return fmt.Sprintf("%s %q through %s at %s failed after %s: %v", refusal.Operation, refusal.Key, refusal.Endpoint,
		refusal.StartTime.Format("15:04:05.000"),
		refusal.EndTime.Sub(refusal.StartTime).Round(time.Millisecond), refusal.Err)
}

// RefusalPeriod is a series of refusals by one endpoint for one reason.
type RefusalPeriod struct {
	Endpoint string `json:"endpoint"`
	Reason   string `json:"reason"`
	Count    int    `json:"count"`
	// StartTime is the start of the first request, and EndTime the failure of the last.
	StartTime  time.Time `json:"start_time"`
	EndTime    time.Time `json:"end_time"`
	FirstError string    `json:"first_error"`
}

// Failures summarizes the requests that did not succeed.
type Failures struct {
	WrongAnswerCount int `json:"wrong_answer_count"`
	// WrongAnswers describes the first 20.
	WrongAnswers           []string       `json:"wrong_answers"`
	RefusalCount           int            `json:"refusal_count"`
	RefusalCountByEndpoint map[string]int `json:"refusal_count_by_endpoint"`
	// RefusalPeriods holds the first 10,000 periods, ordered by endpoint and start time.
	RefusalPeriods []RefusalPeriod `json:"refusal_periods"`
}

// CheckNoWrongAnswers returns a WrongAnswer error that describes the first wrong answer, if there was one.
func (failures Failures) CheckNoWrongAnswers() error {
	if failures.WrongAnswerCount == 0 {
		return nil
	}
	return WrongAnswer.Errorf("%d wrong answers; the first: %s", failures.WrongAnswerCount, failures.WrongAnswers[0])
}

// failureLog collects Failures in bounded memory. The zero value is empty.
type failureLog struct {
	mutex    sync.Mutex
	failures Failures
	// latestPeriods has the index of the latest period of each endpoint and reason.
	latestPeriods map[[2]string]int
}

func (log *failureLog) recordWrongAnswer(description string) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.failures.WrongAnswerCount++; log.failures.WrongAnswerCount <= maxWrongAnswerCount {
		log.failures.WrongAnswers = append(log.failures.WrongAnswers, description)
	}
}

// recordFailure records a wrong answer or a refusal, depending on the kind of failure.Err.
func (log *failureLog) recordFailure(failure Refusal) {
	if errors.Is(failure.Err, WrongAnswer) {
		log.recordWrongAnswer(failure.String())
		return
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.latestPeriods == nil {
		log.latestPeriods, log.failures.RefusalCountByEndpoint = map[[2]string]int{}, map[string]int{}
	}
	log.failures.RefusalCount++
	log.failures.RefusalCountByEndpoint[failure.Endpoint]++
	reason, periods := getRefusalReason(failure.Err), log.failures.RefusalPeriods
	periodKey := [2]string{failure.Endpoint, reason}
	if index, exists := log.latestPeriods[periodKey]; exists &&
		failure.StartTime.Sub(periods[index].EndTime) <= refusalPeriodGap {
		periods[index].Count++
		periods[index].EndTime = failure.EndTime
	} else if len(periods) < maxRefusalPeriodCount {
		log.latestPeriods[periodKey] = len(periods)
		log.failures.RefusalPeriods = append(log.failures.RefusalPeriods, RefusalPeriod{
			Endpoint: failure.Endpoint, Reason: reason, Count: 1, StartTime: failure.StartTime,
			EndTime:    failure.EndTime,
			FirstError: fmt.Sprintf("%s %q: %v", failure.Operation, failure.Key, failure.Err),
		})
	}
}

// getFailures returns a copy whose collections are not nil, so that they are never null in JSON.
func (log *failureLog) getFailures() Failures {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	failures := log.failures
	failures.WrongAnswers = append([]string{}, failures.WrongAnswers...)
	failures.RefusalPeriods = append([]RefusalPeriod{}, failures.RefusalPeriods...)
	failures.RefusalCountByEndpoint = map[string]int{}
	maps.Copy(failures.RefusalCountByEndpoint, log.failures.RefusalCountByEndpoint)
	slices.SortFunc(failures.RefusalPeriods, func(left, right RefusalPeriod) int {
		return cmp.Or(cmp.Compare(left.Endpoint, right.Endpoint), left.StartTime.Compare(right.StartTime))
	})
	return failures
}

// getRefusalReason returns the cause of err without the parts that vary between requests, such as keys and ports.
func getRefusalReason(err error) string {
	if response, isResponse := errors.AsType[minio.ErrorResponse](err); isResponse {
		return fmt.Sprintf("%d %s", response.StatusCode, response.Code)
	}
	if networkErr, isNetworkErr := errors.AsType[net.Error](err); (isNetworkErr && networkErr.Timeout()) ||
		errors.Is(err, os.ErrDeadlineExceeded) {
		return "timeout"
	}
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	// The client library replaces io.EOF with a message that contains the URL.
	reason, _, _ := strings.Cut(err.Error(), " http")
	return reason
}
