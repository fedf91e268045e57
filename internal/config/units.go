package config

import (
	"fmt"
	"log/slog"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/docker/go-units"

	"restripe/internal/base/errkind"
)

// maxQuantity keeps sizes and bit rates far from integer overflow.
const maxQuantity = 1 << 60

// ParseSize accepts "1MiB", "1MB", "1M" and "1048576", in any letter case. All units are powers of 1024.
func ParseSize(text string) (Size, error) {
	byteCount, err := units.RAMInBytes(strings.TrimSpace(text))
	if err != nil || byteCount < 0 || byteCount > maxQuantity {
		return 0, errkind.Invalid.Errorf("invalid size %q: expected a value such as 1MiB, 1M or 1048576, at most "+
			"1024PiB", text)
	}
	return Size(byteCount), nil
}

// String returns the size without rounding, in the largest unit that divides it.
func (size Size) String() string {
	return formatQuantity(int64(size), 1024, []string{"", "KiB", "MiB", "GiB", "TiB", "PiB"})
}

// Set implements pflag.Value.
func (size *Size) Set(text string) (err error) {
	*size, err = ParseSize(text)
	return err
}

// Type implements pflag.Value.
func (*Size) Type() string { return "size" }

// MarshalText returns the result of String.
func (size Size) MarshalText() ([]byte, error) { return []byte(size.String()), nil }

// UnmarshalText accepts what ParseSize accepts.
func (size *Size) UnmarshalText(text []byte) error { return size.Set(string(text)) }

// The first group of each pattern is the number with its prefix. Letter case matters only where it tells bits from
// bytes. Neither pattern matches "10G", "10G/s", "10Gib/s" or "100MBps", which people use for both.
var (
	bitRatePattern  = regexp.MustCompile(`^([\d.]+ ?(?i:[kmgtp])?)(?:(?i:bits?(?:/s|/sec)?|be)|b(?i:/s|/sec|ps)|BPS)$`)
	byteRatePattern = regexp.MustCompile(`^([\d.]+ ?(?:(?i:[kmgtp]i?)?B|[kmgtp]ib))(?i:/s|/sec)$`)
)

// ParseBandwidth accepts bit rates in powers of 1000 ("10Gbit", "10Gb/s", "10Gbps", "10GbE") and a size per second
// ("100MiB/s", "1GB/s"). It rejects a value whose unit could mean either, because a rate that is 8 times too high voids
// the caps.
func ParseBandwidth(text string) (Bandwidth, error) {
	byteRate, err := parseByteRate(strings.TrimSpace(text))
	if err != nil || !isValidByteRate(byteRate) {
		return 0, errkind.Invalid.Errorf("invalid bandwidth %q: expected a positive rate in bits, such as 10Gbit, "+
			"or in bytes, such as 100MiB/s", text)
	}
	return Bandwidth(byteRate), nil
}

func isValidByteRate(byteRate int64) bool { return byteRate >= 1 && byteRate < maxQuantity/8 }

// parseAmbiguousByteRate takes the lowest reading, bits in powers of 1000, so that a wrong guess cannot raise a cap.
func parseAmbiguousByteRate(text string) (int64, error) {
	for _, suffix := range []string{"bps", "/s"} {
		if quantity, isRate := strings.CutSuffix(strings.ToLower(strings.TrimSpace(text)), suffix); isRate {
			bitRate, err := units.FromHumanSize(strings.TrimRight(quantity, "ib "))
			return bitRate / 8, err
		}
	}
	return 0, errkind.Invalid
}

func parseByteRate(text string) (int64, error) {
	if match := bitRatePattern.FindStringSubmatch(text); match != nil {
		bitRate, err := units.FromHumanSize(strings.TrimSpace(match[1]))
		return bitRate / 8, err
	}
	if match := byteRatePattern.FindStringSubmatch(text); match != nil {
		return units.RAMInBytes(match[1])
	}
	return 0, errkind.Invalid
}

// String returns the bit rate without rounding, in the largest unit that divides it.
func (bandwidth Bandwidth) String() string {
	return formatQuantity(8*int64(bandwidth), 1000, []string{"bit", "kbit", "Mbit", "Gbit", "Tbit"})
}

// Set implements pflag.Value.
func (bandwidth *Bandwidth) Set(text string) (err error) {
	*bandwidth, err = ParseBandwidth(text)
	return err
}

// Type implements pflag.Value.
func (*Bandwidth) Type() string { return "bandwidth" }

// MarshalText returns the result of String.
func (bandwidth Bandwidth) MarshalText() ([]byte, error) { return []byte(bandwidth.String()), nil }

// UnmarshalText accepts what ParseBandwidth accepts. It also accepts an ambiguous unit, as bits,
// because a node must start with its existing configuration file.
func (bandwidth *Bandwidth) UnmarshalText(text []byte) error {
	err := bandwidth.Set(string(text))
	if err == nil {
		return nil
	}
	byteRate, ambiguousErr := parseAmbiguousByteRate(string(text))
	if ambiguousErr != nil || !isValidByteRate(byteRate) {
		return err
	}
	*bandwidth = Bandwidth(byteRate)
	slog.Warn("the unit of a bandwidth could mean bits or bytes; write 10Gbit or 100MiB/s", "text", string(text),
		"assumed", bandwidth.String())
	return nil
}

// Fraction is a value above 0 and at most 1 whose text form is a percentage.
type Fraction float64

// ParseFraction accepts a percentage such as "10%". It requires the percent sign, because "1" could mean 1% or 100%.
func ParseFraction(text string) (Fraction, error) {
	number, hasPercentSign := strings.CutSuffix(strings.TrimSpace(text), "%")
	percentage, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if err != nil || !hasPercentSign || math.IsNaN(percentage) || percentage/100 <= 0 || percentage > 100 {
		return 0, errkind.Invalid.Errorf("invalid percentage %q: expected a value such as 10%%, above 0%% and at "+
			"most 100%%", text)
	}
	return Fraction(percentage / 100), nil
}

// String returns the form "10%".
func (fraction Fraction) String() string { return fmt.Sprintf("%.12g%%", 100*float64(fraction)) }

// Set implements pflag.Value.
func (fraction *Fraction) Set(text string) (err error) {
	*fraction, err = ParseFraction(text)
	return err
}

// Type implements pflag.Value.
func (*Fraction) Type() string { return "percentage" }

// MarshalText returns the result of String.
func (fraction Fraction) MarshalText() ([]byte, error) { return []byte(fraction.String()), nil }

// UnmarshalText accepts what ParseFraction accepts.
func (fraction *Fraction) UnmarshalText(text []byte) error { return fraction.Set(string(text)) }

func formatQuantity(quantity, base int64, unitNames []string) string {
	for quantity != 0 && quantity%base == 0 && len(unitNames) > 1 {
		quantity, unitNames = quantity/base, unitNames[1:]
	}
	return strconv.FormatInt(quantity, 10) + unitNames[0]
}
