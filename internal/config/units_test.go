package config

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
)

func checkParser[Value any](
	t *testing.T, parse func(string) (Value, error), validCases map[string]Value, invalidCases []string,
) {
	t.Helper()
	for text, expected := range validCases {
		actual, err := parse(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
	for _, text := range invalidCases {
		_, err := parse(text)
		require.ErrorIs(t, err, errkind.Invalid, text)
		require.ErrorContains(t, err, text)
	}
}

func TestParseSize(t *testing.T) {
	checkParser(t, ParseSize,
		map[string]Size{
			"1MiB": 1 << 20, "1M": 1 << 20, "1048576": 1 << 20, "1mib": 1 << 20, "1 MB": 1 << 20, "1.5k": 1536, "0": 0,
		},
		[]string{"", "MiB", "-1", "1X", "1e30", "99999P", "nan B", "inf B"})
}

func TestParseBandwidth(t *testing.T) {
	checkParser(t, ParseBandwidth,
		map[string]Bandwidth{
			"10Gbit": 1_250_000_000, "10GBIT/S": 1_250_000_000, "800 mbps": 100_000_000, "100MiB/s": 100 << 20,
			"10Gb/s": 1_250_000_000, "10 gb/s": 1_250_000_000, "10GBPS": 1_250_000_000, "2.5GbE": 312_500_000,
			"9.4 Gbits/sec": 1_175_000_000,
			"1000Mb/s":      125_000_000, "1GB/s": 1 << 30, "100 MB/sec": 100 << 20, "100mib/s": 100 << 20,
			"100MIB/S": 100 << 20, "4096B/s": 4096,
		},
		[]string{
			"", "10", "10G", "0Gbit", "-1Gbit", "1bit", "1e30bit", "10G/s", "1000/s", "10Gib/s", "100MBps", "10Gb",
			"10GB", "2,5Gbit",
		})
}

func TestParseFraction(t *testing.T) {
	checkParser(t, ParseFraction,
		map[string]Fraction{"10%": 0.1, "100 %": 1, "0.5%": 0.005},
		[]string{"", "10", "0%", "-5%", "101%", "NaN%"})
}

func FuzzUnitsRoundTrip(f *testing.F) {
	for _, text := range []string{"1MiB", "4097", "10Gbit", "3KiB/s", "7%"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if size, err := ParseSize(text); err == nil {
			reparsed, err := ParseSize(size.String())
			require.NoError(t, err)
			require.Equal(t, size, reparsed)
		}
		if bandwidth, err := ParseBandwidth(text); err == nil {
			reparsed, err := ParseBandwidth(bandwidth.String())
			require.NoError(t, err)
			require.Equal(t, bandwidth, reparsed)
		}
		if fraction, err := ParseFraction(text); err == nil {
			reparsed, err := ParseFraction(fraction.String())
			require.NoError(t, err)
			require.InDelta(t, float64(fraction), float64(reparsed), 1e-11)
		}
	})
}

func TestFileTakesLowestReadingOfAmbiguousBandwidth(t *testing.T) {
	unmarshalBandwidth := func(text string) (bandwidth Bandwidth, err error) {
		err = bandwidth.UnmarshalText([]byte(text))
		return bandwidth, err
	}
	checkParser(t, unmarshalBandwidth,
		map[string]Bandwidth{
			"100MBps": 12_500_000, "10G/s": 1_250_000_000, "10 g/s": 1_250_000_000, "10Gib/s": 1_250_000_000,
			"1000/s": 125, "10Gb/s": 1_250_000_000,
		},
		[]string{"", "10", "10G", "0G/s", "-1G/s", "1Bps", "1e30/s"})
}
