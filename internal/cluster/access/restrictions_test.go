package access

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLacksRightsOf(t *testing.T) {
	for _, test := range []struct {
		former, next Grants
		expected     bool
	}{
		{Grants{"*": AllRights}, Grants{"*": 1}, true},
		{Grants{"*": AllRights}, Grants{"*": AllRights, "b/p": 0}, true},
		{Grants{"*/p": AllRights}, Grants{"*/p": AllRights, "b": 1}, true},
		{Grants{"b/p": AllRights}, Grants{"b/p": AllRights, "b": 1}, false},
		{Grants{"b": 1}, Grants{"b": AllRights}, false},
		{nil, Grants{"b": 1}, false},
	} {
		require.Equal(t, test.expected, test.next.lacksRightsOf(test.former), test)
	}
}
