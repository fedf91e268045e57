package workload

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSamplesDistinguishOutcomes(t *testing.T) {
	var output bytes.Buffer
	writer := newSampleWriter(&output)
	for _, err := range []error{nil, errors.New("timeout"), WrongAnswer.Errorf("other content")} {
		writer.writeSample(time.UnixMilli(1500), sample{
			kind: getOperation, byteCount: 7, latency: 2500 * time.Microsecond,
		}, err)
	}
	require.NoError(t, writer.flushSamples())
	require.Equal(t, `unix_time,operation,bytes,latency_ms,outcome
1.500,get,7,2.500,ok
1.500,get,7,2.500,refused
1.500,get,7,2.500,wrong
`, output.String())
}
