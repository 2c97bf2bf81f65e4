package vault

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"hash/crc32"
)

// A box is an encrypted object:
//
//	magic | key id | CRC-32 of those | salt | AES-256-GCM of the content, with the name as associated data
//
// The checksum tells a damaged id from that of an unknown key. Each box has its own AES key, from HKDF
// and the salt, since a large cluster writes more objects than GCM allows one key with random nonces.
type box []byte

const (
	magic       = "lethe encrypted 1\n"
	labelBytes  = len(magic) + len(keyID{}) + crc32.Size
	headerBytes = labelBytes + 24
)

var nonce [12]byte // no AES key is used twice

func label(id keyID) []byte {
	named := append([]byte(magic), id[:]...)
	return binary.BigEndian.AppendUint32(named, crc32.ChecksumIEEE(named))
}

func (k Key) aead(salt []byte) cipher.AEAD {
	return must(cipher.NewGCM(must(aes.NewCipher(k.derive(salt, magic)))))
}

func (k Key) seal(name string, content []byte, random func([]byte)) box {
	header := make([]byte, headerBytes)
	copy(header, label(k.id))
	random(header[labelBytes:])
	return k.aead(header[labelBytes:]).Seal(header, nonce[:], content, []byte(name))
}

func (b box) isEncrypted() bool { return bytes.HasPrefix(b, []byte(magic)) }

func (b box) keyID() (id keyID, intact bool) {
	if len(b) < headerBytes {
		return id, false
	}
	id = keyID(b[len(magic):])
	return id, bytes.HasPrefix(b, label(id))
}

// open takes a box whose key id is intact. Its content is never nil, which would mean a missing object.
func (b box) open(name string, k Key) (content []byte, authentic bool) {
	content, err := k.aead(b[labelBytes:headerBytes]).Open([]byte{}, nonce[:], b[headerBytes:], []byte(name))
	return content, err == nil
}
