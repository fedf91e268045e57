package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.yaml.in/yaml/v3"

	"restripe/internal/base/statefile"
	"restripe/internal/config"
)

// keyValues holds the scalar keys of a server's file as text, and the items of proxiesKey separated by commas.
type keyValues map[string]string

// proxiesKey is the only list that an operator can edit. The roles and seeds follow from the host list.
const proxiesKey = "trusted_proxies"

// generatedFile holds what the host list and the options gave each node in the last run. Whatever else a node's file
// has is an operator's edit.
var generatedFile = statefile.Format[map[string]keyValues]{FileName: "generated.json", Version: 1}

// identityKeys locate a node and its files, so only the host list sets them.
var identityKeys = []string{"name", "host", "address", "directory", "credentials_file"}

// overrideMerger carries edits of the nodes' files over to the next run. An edit lasts until the operator undoes it, or
// the host list or the options change the same key.
type overrideMerger struct {
	directory string
	// previous lacks the nodes that an earlier release has written.
	previous, generated map[string]keyValues
	notices             noticeList
	// formerNames has the name of every node of an earlier run, also of those that have left the list.
	formerNames map[string]bool
	// reusedNames are those of formerNames that this run gives to another disk.
	reusedNames []string
}

func newOverrideMerger(directory string, notices noticeList) (*overrideMerger, error) {
	previous, err := generatedFile.Load(vfs.Default, directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; without that file, only edits of keys that the host list does not set are kept",
			err)
	}
	merger := &overrideMerger{directory, previous, map[string]keyValues{}, notices, map[string]bool{}, nil}
	for name := range previous {
		merger.formerNames[name] = true
	}
	return merger, nil
}

func decodeKeyValues(encoded []byte) (keyValues, error) {
	// A node keeps the text of a scalar, such as the leading zeros of a name.
	var document map[string]yaml.Node
	if err := yaml.Unmarshal(encoded, &document); err != nil {
		return nil, err
	}
	values := keyValues{}
	for key, value := range document {
		if value.Kind == yaml.ScalarNode && value.Tag != "!!null" {
			values[key] = value.Value
		} else if key == proxiesKey {
			var networks config.Networks
			if err := value.Decode(&networks); err != nil {
				return nil, err
			}
			values[key] = networks.String()
		}
	}
	return values, nil
}

func convertToKeyValues(node config.Server) (keyValues, error) {
	encoded, err := yaml.Marshal(node)
	if err != nil {
		return nil, err
	}
	return decodeKeyValues(encoded)
}

// mergeNode returns the generated node with the edits of its file. isNewDisk means that the file, if any, is another
// disk's.
func (merger *overrideMerger) mergeNode(node config.Server, isNewDisk bool) (config.Server, error) {
	generated, err := convertToKeyValues(node)
	merger.generated[node.Name] = generated
	if isNewDisk && merger.formerNames[node.Name] {
		merger.reusedNames = append(merger.reusedNames, node.Name)
	}
	if err != nil || isNewDisk {
		return node, err
	}
	encoded, err := os.ReadFile(getConfigPath(merger.directory, node))
	if err != nil {
		return node, err
	}
	stored, err := decodeKeyValues(encoded)
	if err != nil {
		return node, err
	}
	edits := merger.selectEdits(node, stored)
	if len(edits) == 0 {
		return node, nil
	}
	return applyEdits(node, edits)
}

// selectEdits returns the keys of stored that outlast this run. A deleted key has an empty value.
func (merger *overrideMerger) selectEdits(node config.Server, stored keyValues) keyValues {
	generated, edits := merger.generated[node.Name], keyValues{}
	previous, isKnown := merger.previous[node.Name]
	keys := maps.Clone(stored)
	maps.Copy(keys, previous)
	for key := range keys {
		isGatewayKey := strings.HasPrefix(key, "s3_") || strings.HasPrefix(key, "access_log_") || key == proxiesKey
		isEditable := !slices.Contains(identityKeys, key) &&
			(!isGatewayKey || slices.Contains(node.Roles, config.RoleGateway))
		isUnset := generated[key] == "" || key == "cohort" && generated[key] == config.DefaultCohort
		switch {
		case stored[key] == generated[key], isKnown && stored[key] == previous[key]:
		case isEditable && (isKnown && generated[key] == previous[key] || !isKnown && isUnset):
			edits[key] = stored[key]
			merger.notices.addNode("Kept the edited "+key, node.Name)
		case isKnown:
			merger.notices.addNode("Replaced the edited "+key, node.Name)
		default:
			merger.notices.addNode("Changed "+key+", whether or not it was edited,", node.Name)
		}
	}
	return edits
}

func applyEdits(node config.Server, edits keyValues) (edited config.Server, err error) {
	var document yaml.Node
	if err := document.Encode(node); err != nil {
		return node, err
	}
	var content []*yaml.Node
	for pair := range slices.Chunk(document.Content, 2) {
		if _, isEdited := edits[pair[0].Value]; !isEdited {
			content = append(content, pair...)
		}
	}
	for key, value := range edits {
		if value == "" {
			continue
		}
		encoded := &yaml.Node{Kind: yaml.ScalarNode, Value: value}
		if key == proxiesKey {
			if err := encoded.Encode(strings.Split(value, ",")); err != nil {
				return node, err
			}
		}
		content = append(content, &yaml.Node{Kind: yaml.ScalarNode, Value: key}, encoded)
	}
	document.Content = content
	err = document.Decode(&edited)
	edited.Cohort = cmp.Or(edited.Cohort, config.DefaultCohort)
	edited.LinkBandwidth = cmp.Or(edited.LinkBandwidth, config.DefaultLinkBandwidth)
	return edited, err
}

// saveGenerated must follow the writes of the nodes' files. It keeps the records of hosts that have left the list,
// as their files stay, and an empty record for any other former name.
func (merger *overrideMerger) saveGenerated() error {
	records := map[string]keyValues{}
	for name := range merger.formerNames {
		records[name] = keyValues{}
	}
	maps.Copy(records, merger.previous)
	maps.Copy(records, merger.generated)
	return generatedFile.Save(vfs.Default, merger.directory, records)
}

func getConfigPath(directory string, node config.Server) string {
	return filepath.Join(getNodeDirectory(directory, node), node.Name+configSuffix)
}
