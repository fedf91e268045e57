package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"restripe/internal/base/errkind"
	"restripe/internal/config"
)

// maxObjectSize is the limit of S3.
const maxObjectSize = 5 << 40

// SizeClass is a range of object sizes, within which sizes are uniformly distributed.
type SizeClass struct {
	Min, Max config.Size
	// Weight is the share of objects in this class, relative to the other classes.
	Weight uint32
}

// String returns the form "4KiB" or "64KiB-512KiB".
func (class SizeClass) String() string {
	if class.Min == class.Max {
		return class.Min.String()
	}
	return class.Min.String() + "-" + class.Max.String()
}

// SizeMix is a distribution of object sizes.
type SizeMix []SizeClass

// ParseSizeMix accepts a comma-separated list of MIN[-MAX][:WEIGHT], such as "4KiB:90,64KiB-512KiB:9,1GiB".
func ParseSizeMix(text string) (SizeMix, error) {
	var mix SizeMix
	for classText := range strings.SplitSeq(text, ",") {
		class, err := parseSizeClass(classText)
		if err != nil {
			return nil, errkind.Invalid.Errorf("size class %q: %w", classText, err)
		}
		mix = append(mix, class)
	}
	return mix, nil
}

func parseSizeClass(text string) (class SizeClass, err error) {
	rangeText, weight, err := cutWeight(text)
	if err != nil {
		return class, err
	}
	minText, maxText, isRange := strings.Cut(rangeText, "-")
	if !isRange {
		maxText = minText
	}
	if class.Min, err = config.ParseSize(minText); err != nil {
		return class, err
	}
	if class.Max, err = config.ParseSize(maxText); err != nil {
		return class, err
	}
	if class.Min > class.Max || class.Max > maxObjectSize {
		return class, fmt.Errorf("expected minimum <= maximum <= %s", config.Size(maxObjectSize))
	}
	class.Weight = weight
	return class, nil
}

// cutWeight splits NAME[:WEIGHT]. The default weight is 1.
func cutWeight(text string) (name string, weight uint32, err error) {
	name, weightText, hasWeight := strings.Cut(text, ":")
	if !hasWeight {
		return name, 1, nil
	}
	parsed, err := strconv.ParseUint(weightText, 10, 32)
	if err != nil || parsed == 0 {
		return "", 0, fmt.Errorf("invalid weight %q: expected an integer from 1 to %d", weightText,
			uint32(math.MaxUint32))
	}
	return name, uint32(parsed), nil
}

// String returns a text that ParseSizeMix accepts.
func (mix SizeMix) String() string {
	texts := make([]string, len(mix))
	for index, class := range mix {
		texts[index] = class.String()
		if class.Weight != 1 {
			texts[index] += fmt.Sprintf(":%d", class.Weight)
		}
	}
	return strings.Join(texts, ",")
}

func (mix SizeMix) selectSize(random *rand.Rand) int64 {
	class := selectWeighted(random, mix, func(class SizeClass) uint32 { return class.Weight })
	return int64(class.Min) + random.Int64N(int64(class.Max-class.Min)+1)
}

// findClass returns the index of the first class that contains size, or -1.
func (mix SizeMix) findClass(size int64) int {
	return slices.IndexFunc(mix, func(class SizeClass) bool {
		return int64(class.Min) <= size && size <= int64(class.Max)
	})
}

// selectWeighted returns one of choices, each with a probability proportional to its weight.
func selectWeighted[Choice any](random *rand.Rand, choices []Choice, getWeight func(Choice) uint32) Choice {
	var totalWeight int64
	for _, choice := range choices {
		totalWeight += int64(getWeight(choice))
	}
	index := 0
	for remainder := random.Int64N(totalWeight); remainder >= int64(getWeight(choices[index])); index++ {
		remainder -= int64(getWeight(choices[index]))
	}
	return choices[index]
}
