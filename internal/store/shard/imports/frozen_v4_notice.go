package imports

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// Frozen, as frozen_v4.go says.
//
// An owner of another cluster comes in under one name, so that all evidence of their copies
// lies at one place. A notice is refused if they have come under this name. Otherwise it
// closes this name to them.

var (
	errFormerOwner = memory.Errorf(memory.Conflict, "the other cluster has renamed the owner, whose memories may have been here under a name in origin's former_owners; "+
		"re-key this cluster as the other was, or remove former_owners if that was someone else")
	errLaterOwner = memory.Errorf(memory.Conflict, "the other cluster has renamed the owner, whose memories have come here under their other name; "+
		"export anew, or, if that was someone else, remove former_owners from every line and import the file into an empty cluster"+orForce)
)

func (im *Import) takeNotice(line *wire.Line) *memory.Error {
	if im.hasBeenHere(line) && im.owner.LastRevision() > 0 || im.mayBeErased(&candidate{Op: wire.Op{Line: line}}, earliestContent(line)) {
		return errFormerOwner
	}
	news := slices.DeleteFunc(slices.Clone(line.Clusters), func(cluster memory.Hash) bool { return im.isClosed(im.closure(cluster, line.GoesTo)) })
	wentElsewhere := func(cluster memory.Hash) bool { return cluster != memory.AnyCluster && im.isClosedTo(cluster) }
	if len(news) > 0 && im.mayHaveImportedFrom(line.Clusters) || slices.ContainsFunc(news, wentElsewhere) {
		return errFormerOwner
	}
	for _, cluster := range news {
		im.close(im.closure(memory.AnyCluster, anyPlace), im.closure(cluster, anyPlace), im.closure(cluster, line.GoesTo))
	}
	return nil
}

func (im *Import) close(scopes ...memory.Hash) {
	place := im.owner.Place()
	for _, scope := range slices.DeleteFunc(scopes, im.isClosed) {
		im.closed[scope] = true
		im.entry.Batch.Set(layout.Imported(place, scope), codec.Append(nil, new(erase.Imported)))
		im.entry.Notes.Closure(scope)
	}
	im.entry.Batch.Set(layout.Imports(place), codec.Append(nil, &im.imports)) // or no backup would look for it
}

func (im *Import) mayHaveImportedFrom(clusters []memory.Hash) bool {
	from := im.imports.From
	return im.imports.First != 0 && (len(from) == 0 || slices.Contains(clusters, memory.AnyCluster) ||
		slices.ContainsFunc(from, func(cluster memory.Hash) bool {
			return cluster == memory.AnyCluster || slices.Contains(clusters, cluster)
		}))
}

// cameUnderOtherName reports whether a notice has closed the owner's name to a line.
func (im *Import) cameUnderOtherName(c *candidate) bool {
	clusters := c.Line.Clusters
	if len(clusters) == 0 {
		return c.Line.Record != memory.Hash{} && im.isClosedTo(memory.AnyCluster)
	}
	return slices.ContainsFunc(clusters, im.isClosedTo) && !isRenamedInFile(c, clusters[0])
}

func (im *Import) isClosedTo(cluster memory.Hash) bool {
	return im.isClosed(im.closure(cluster, anyPlace))
}

func (im *Import) isClosed(scope memory.Hash) bool {
	closed, known := im.closed[scope]
	if !known {
		closed = im.importedAs(scope) != nil
		im.closed[scope] = closed
	}
	return closed
}

var anyPlace memory.Hash

// closure is the scope of the evidence that a cluster's owner of this name has come to a
// place. Its key is not UTF-8, so no record has it.
func (im *Import) closure(cluster, place memory.Hash) memory.Hash {
	return im.entry.Erases.Scope(memory.Namespace{}, "\xfe"+cluster.String()+place.String()+im.req.Owner)
}
