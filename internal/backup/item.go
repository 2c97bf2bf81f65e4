package backup

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
)

// An item is the unit of a chunk, and of a restore's log entry. Owners come in
// the order of their places, each with its counters first. No item depends on how
// rows are stored.
type item struct {
	kind  itemKind
	place memory.Hash

	epoch    uint64
	revision uint64
	evidence erase.Evidence
	record   barrier.Carried
	imports  erase.Imports
	scope    memory.Hash
	imported erase.Imported
	sealed   []byte
	givenBy  int

	escort escortUse // if its record has come with an erase; that is not stored
}

type itemKind uint8

const (
	ownerItem        itemKind = 1 + iota // epoch, revision
	evidenceItem                         // epoch, evidence
	recordItem                           // record
	derivedItem                          // record, with its lineage
	renewedItem                          // record, with its lineage and its renewal
	importsItem                          // imports
	importedItem                         // scope, imported
	pedigreedItem                        // record, with its lineage, its renewal and its pedigree
	sequelItem                           // scope, imported with its sequel
	formerOwnersItem                     // sealed
	closedItem                           // nothing more: the owner is closed
	misdatedItem                         // epoch, evidence with its misdate
	openNameItem                         // givenBy
)

func (it *item) isEvidence() bool {
	return it.kind == evidenceItem || it.kind == misdatedItem || it.kind == importsItem || it.kind == importedItem || it.kind == sequelItem
}

func itemOf(record barrier.Carried) item {
	switch {
	case record.Pedigree != nil:
		return item{kind: pedigreedItem, record: record}
	case record.Renewal != barrier.Renewal{}:
		return item{kind: renewedItem, record: record}
	case len(record.Lineage.Ancestors) > 0:
		return item{kind: derivedItem, record: record}
	}
	return item{kind: recordItem, record: record}
}

func evidenceItemOf(place memory.Hash, epoch uint64, evidence erase.Evidence) item {
	if evidence.Misdated != 0 {
		return item{kind: misdatedItem, place: place, epoch: epoch, evidence: evidence}
	}
	return item{kind: evidenceItem, place: place, epoch: epoch, evidence: evidence}
}

func importedItemOf(scope memory.Hash, imported erase.Imported) item {
	if imported.Sequel != (erase.Sequel{}) {
		return item{kind: sequelItem, scope: scope, imported: imported}
	}
	return item{kind: importedItem, scope: scope, imported: imported}
}

// Code is the binary form.
func (it *item) Code(c *codec.Coder) {
	codec.Uint(c, &it.kind)
	codec.Fixed(c, it.place[:])
	switch it.kind {
	case ownerItem:
		codec.Uint(c, &it.epoch)
		codec.Uint(c, &it.revision)
	case evidenceItem, misdatedItem:
		codec.Uint(c, &it.epoch)
		if it.evidence.CodeWithoutMisdate(c); it.kind == misdatedItem {
			codec.Word(c, &it.evidence.Misdated)
		}
	case recordItem:
		it.record.Code(c)
	case derivedItem:
		it.record.Code(c)
		it.record.Lineage.Code(c)
	case renewedItem, pedigreedItem:
		it.record.Code(c)
		it.record.Lineage.Code(c)
		if it.record.Renewal.Code(c); it.kind == pedigreedItem {
			it.record.Pedigree = cmp.Or(it.record.Pedigree, new(memory.Pedigree))
			it.record.Pedigree.Code(c)
		}
	case importsItem:
		it.imports.Code(c)
	case importedItem, sequelItem:
		codec.Fixed(c, it.scope[:])
		if it.imported.CodeWithoutSequel(c); it.kind == sequelItem {
			it.imported.Sequel.Code(c)
		}
	case formerOwnersItem:
		codec.Bytes(c, &it.sealed)
	case closedItem:
	case openNameItem:
		codec.Int(c, &it.givenBy)
	default:
		c.Require(false)
	}
}

// next decodes the first of some items, and returns the rest.
func (it *item) next(items []byte) (rest []byte, err error) {
	c := codec.Decoder(items)
	*it = item{}
	if it.Code(&c); c.Failed() {
		return nil, codec.ErrMalformed
	}
	return c.Buffer(), nil
}

// Store stores the items of a Load. Storing them again changes nothing.
func Store(b kv.Batch, v *barrier.View, items []byte) (err error) {
	var it item
	for len(items) > 0 {
		if items, err = it.next(items); err != nil {
			return err
		}
		switch it.kind {
		case ownerItem:
			v.AdoptOwner(it.place, it.epoch, it.revision)
		case evidenceItem, misdatedItem:
			b.Set(layout.Evidence(it.place, it.epoch), codec.Append(nil, &it.evidence))
		case importsItem:
			b.Set(layout.Imports(it.place), codec.Append(nil, &it.imports))
		case importedItem, sequelItem:
			b.Set(layout.Imported(it.place, it.scope), codec.Append(nil, &it.imported))
		case formerOwnersItem:
			b.Set(layout.FormerOwners(it.place), it.sealed)
		case closedItem:
			o := v.Owner(it.place)
			o.Close()
			o.Save()
		case openNameItem:
			o := v.Owner(it.place)
			o.OpenName(it.givenBy)
			o.Save()
		case recordItem, derivedItem, renewedItem, pedigreedItem:
			v.Adopt(it.place, &it.record)
		}
	}
	return nil
}
