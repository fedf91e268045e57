// Command probe samples the nodes of one machine for the site run. At each interval it prints one line of JSON, with
// the sums of their counters and the stacks of their goroutines. The stacks show what the nodes wait for, which no
// CPU profile does.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/google/pprof/profile"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/telemetry"
)

const (
	callTimeout   = 2 * time.Second
	packagePrefix = "restripe/internal/"
)

// sample is one line of the output.
type sample struct {
	UnixTime float64 `json:"time"`
	// NodeCount nodes have answered. The others count with their last counters, and without goroutines.
	NodeCount int                `json:"node_count"`
	Counters  map[string]float64 `json:"counters"`
	// GoroutineCounts is indexed by the position of a stack among the NewStacks of all samples.
	GoroutineCounts map[int]int64 `json:"goroutines"`
	NewStacks       []string      `json:"new_stacks,omitempty"`
}

type sampler struct {
	client         *rpc.Client
	addresses      []string
	stackIndexes   map[string]int
	countersByNode map[string]map[string]float64
}

func main() {
	credentialsPath := flag.String("credentials", "", "credentials `file` of an administrator")
	interval := flag.Duration("interval", 2*time.Second, "mean time between two samples")
	flag.Parse()
	credentials, err := rpc.LoadCredentials(*credentialsPath)
	if err != nil {
		log.Fatal(err)
	}
	nodes := sampler{
		client: rpc.NewClient(credentials, &rpc.Meter{}), addresses: flag.Args(),
		stackIndexes: map[string]int{}, countersByNode: map[string]map[string]float64{},
	}
	encoder := json.NewEncoder(os.Stdout)
	for {
		// The jitter keeps the samples from locking onto a periodic task of the nodes.
		nextTime := time.Now().Add(*interval*3/4 + rand.N(*interval/2))
		if err := encoder.Encode(nodes.takeSample()); err != nil {
			log.Fatal(err)
		}
		time.Sleep(time.Until(nextTime))
	}
}

func (nodes *sampler) takeSample() sample {
	taken := sample{
		UnixTime: float64(time.Now().UnixMilli()) / 1000,
		Counters: map[string]float64{}, GoroutineCounts: map[int]int64{},
	}
	for _, address := range nodes.addresses {
		if nodes.sampleNode(address, &taken) == nil {
			taken.NodeCount++
		}
		for name, value := range nodes.countersByNode[address] {
			taken.Counters[name] += value
		}
	}
	maps.DeleteFunc(taken.Counters, func(_ string, value float64) bool { return value == 0 })
	return taken
}

func (nodes *sampler) sampleNode(address string, taken *sample) error {
	// As control traffic, the answers would count against the conversion cap although they cross no link.
	ctx, cancel := context.WithTimeout(qos.WithClass(context.Background(), qos.ClassLocal), callTimeout)
	defer cancel()
	peer := topology.Peer{Address: address}
	encoded, err := telemetry.GetProfile.Call(ctx, nodes.client, peer, telemetry.ProfileRequest{Kind: "goroutine"})
	if err != nil {
		return err
	}
	goroutines, err := profile.ParseData(encoded)
	if err != nil {
		return err
	}
	metrics, err := telemetry.GetMetrics.Call(ctx, nodes.client, peer, struct{}{})
	if err != nil {
		return err
	}
	nodes.countersByNode[address] = parseCounters(metrics)
	for _, group := range goroutines.Sample {
		stack := formatStack(group)
		if _, exists := nodes.stackIndexes[stack]; !exists {
			nodes.stackIndexes[stack] = len(nodes.stackIndexes)
			taken.NewStacks = append(taken.NewStacks, stack)
		}
		taken.GoroutineCounts[nodes.stackIndexes[stack]] += group.Value[0]
	}
	return nil
}

// formatStack returns the functions of this project, the innermost first, separated by spaces.
func formatStack(group *profile.Sample) string {
	var names []string
	for _, location := range group.Location {
		for _, line := range location.Line {
			name, isInternal := strings.CutPrefix(line.Function.Name, packagePrefix)
			if isInternal {
				name, _, _ = strings.Cut(name, "[")
				names = append(names, name)
			}
		}
	}
	return strings.Join(names, " ")
}

// parseCounters returns the CPU time and the metrics of this project, without the buckets of histograms.
func parseCounters(metrics []byte) map[string]float64 {
	counters := map[string]float64{}
	for line := range bytes.Lines(metrics) {
		isSelected := bytes.HasPrefix(line, []byte("restripe_")) || bytes.HasPrefix(line, []byte("process_cpu"))
		if !isSelected || bytes.Contains(line, []byte("_bucket{")) {
			continue
		}
		name, text, _ := strings.Cut(strings.TrimSpace(string(line)), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			counters[name] = value
		}
	}
	return counters
}
