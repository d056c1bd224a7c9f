package signing

import (
	"errors"
	"fmt"
	"log/slog"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/disk"
)

// A Mirror keeps the second copy, in a place that does not go back in time with the directory. It is a node's watermark.
type Mirror interface {
	// Record returns the copy for an epoch, which is empty if nothing has been signed there. It is not known if it is lost.
	Record(epoch uint64) (record []byte, known bool)
	// SetRecord durably replaces the copy. The dealer has committed nothing above the height signed.
	SetRecord(epoch, signed uint64, record []byte) error
	// Spare returns what one of two slots holds, or nil if that is lost.
	Spare(slot int) []byte
	// SetSpare durably fills a slot. A crash may lose what that slot held, but not the other.
	SetSpare(epoch uint64, slot int, spare []byte) error
}

// Config describes one seat's record of one epoch.
type Config struct {
	FS     disk.FS
	Dir    string
	Mirror Mirror
	Chain  seal.Chain
	Key    sign.PublicKey
	Log    *slog.Logger
}

// A Store writes a record. It is not safe for concurrent use.
type Store struct {
	cfg    Config
	files  files
	file   disk.File
	record ibft.Record
	broken error

	slot      int    // of the file, that holds the record
	proof     extent // of the file, that holds the lock's proof
	freeSpare int    // the mirror's slot that does not
}

// Open returns the record, after writing it anew to both places. next is the height to decide. Since its process
// began, the caller must have seen a quorum of dealers be no further along than that.
func Open(cfg Config, next uint64) (*Store, ibft.Record, error) {
	s := &Store{cfg: cfg, files: files{cfg.FS, cfg.Dir, cfg.Chain.Epoch}}
	forgotten, err := s.load(next)
	if err == nil {
		err = s.rewrite(forgotten)
	}
	if err != nil {
		return nil, ibft.Record{}, fmt.Errorf("opening the signing record in %s: %w", cfg.Dir, err)
	}
	return s, s.record, nil
}

// load merges the copies. Either may be old, so if one is lost, nothing shows what the dealer has signed.
//
// It then abstains at every height at which it can have signed. A dealer signs at a height only once it has stored the block
// before. A quorum had not stored block next, so no later block had a seal, and nobody had signed beyond next+1.
func (s *Store) load(next uint64) (abstention, error) {
	own, lost := s.files.read()
	if lost == nil && own.key != s.cfg.Key {
		own, lost = summary{}, fmt.Errorf("it is another dealer's: %w", disk.ErrCorrupt)
	}
	if lost != nil && !isLost(lost) {
		return abstention{}, lost
	}
	mirrored := s.readMirror()
	forgotten := abstentionOf(recordCopy{Record: own.Record, lost: lost != nil, provisional: own.provisional}, mirrored, next)
	if mirrored.lost {
		lost = errors.Join(lost, errors.New("its copy beside the node's key is gone"))
	}
	s.record = own.Join(mirrored.Record)
	s.findProof(mirrored.Record)
	s.record.Forgotten = forgotten.through()
	switch {
	case s.record.Forgotten < next:
	case HasConsent(s.cfg.FS, s.cfg.Dir, next):
		s.cfg.Log.Error("voting although the record of this dealer's votes is lost, as its operator has ordered", "height", next)
		s.record.Forgotten = 0
		return abstention{}, errors.Join(s.cfg.FS.Remove(s.files.consent(next)), disk.SyncDir(s.cfg.FS, s.cfg.Dir))
	default:
		s.cfg.Log.Error("the record of this dealer's votes is lost, so it abstains until the others have decided two blocks; "+
			"it keeps its keys and shares", "error", lost, "next_height", next, "abstains_through", s.record.Forgotten)
	}
	return forgotten, nil
}

// provisionalMark follows the summary in the mirror if the abstention there is only for a lost file. Earlier
// builds take such a copy for lost, and so abstain too.
const provisionalMark = 1

func (s *Store) readMirror() recordCopy {
	data, known := s.cfg.Mirror.Record(s.files.epoch)
	if len(data) == 0 {
		return recordCopy{lost: !known}
	}
	size := summarySizes[summaryVersion]
	provisional := len(data) == size+1 && data[0] == summaryVersion && data[size] == provisionalMark
	if provisional {
		data = data[:size]
	}
	var mirrored summary
	if wire.Unmarshal(data, &mirrored) != nil || mirrored.key != s.cfg.Key {
		return recordCopy{lost: true}
	}
	return recordCopy{Record: mirrored.Record, provisional: provisional}
}

// rewrite makes the record durable in both places, and only then removes the files of the CometBFT engine. A sync
// of the old file would not do: after a failed sync, the kernel may go on serving pages that it has given up writing.
func (s *Store) rewrite(forgotten abstention) error {
	inMirror, fill := s.summary(s.record), s.files.fill
	if forgotten.provisionalInMirror() {
		inMirror = append(inMirror, provisionalMark)
	}
	if forgotten.provisionalInFile() {
		fill = s.files.fillProvisional
	}
	content := fill(s.summary(s.record), proofsAt)
	if s.record.Lock.Block != nil {
		proof := encodeProof(s.record.Lock)
		if err := s.setSpare(proof); err != nil {
			return err
		}
		content = append(content, frame(proof)...)
	}
	s.proof = extent{proofsAt, len(content)}
	if err := s.writeBoth(inMirror, func() error { return s.files.replace(content) }); err != nil {
		return err
	}
	if err := s.files.removeOld(); err != nil {
		return err
	}
	var err error
	s.file, err = s.cfg.FS.OpenReadWrite(s.files.path(recordName), disk.Category)
	return err
}

func (s *Store) summary(r ibft.Record) []byte {
	return wire.Marshal(&summary{key: s.cfg.Key, Record: r})
}

func (s *Store) setSpare(proof []byte) error {
	slot := s.freeSpare
	s.freeSpare = 1 - slot
	return s.cfg.Mirror.SetSpare(s.files.epoch, slot, proof)
}

// Save makes a later record durable in both places. That takes two syncs at once, and
// for a new lock one more before them. After an error the disk is in doubt, and every call fails.
func (s *Store) Save(r ibft.Record) error {
	if s.broken != nil {
		return s.broken
	}
	if err := s.save(r); err != nil {
		s.broken = fmt.Errorf("writing the signing record in %s: %w", s.cfg.Dir, err)
	}
	return s.broken
}

func (s *Store) save(r ibft.Record) error {
	if old := s.record.Lock.Votes; r.Lock.Block != nil && (r.Height != s.record.Height || old == nil || old.Round != r.Lock.Votes.Round) {
		// The proof is durable before any copy names the lock. Otherwise one power cut could leave
		// most dealers bound to a block that nobody has, and the height would never be decided.
		proof := encodeProof(r.Lock)
		if err := s.setSpare(proof); err != nil {
			return err
		}
		pages := frame(proof)
		s.proof = s.proof.beside(len(pages))
		if _, err := s.file.WriteAt(pages, int64(s.proof.from)); err != nil {
			return err
		}
	}
	s.record, s.slot = r, 1-s.slot
	data := s.summary(r)
	return s.writeBoth(data, func() error { return s.files.write(s.file, s.slot, data) })
}

// writeBoth gives the mirror the record's summary while the file is written. A start merges the two, so either may come first.
func (s *Store) writeBoth(data []byte, writeFile func() error) error {
	mirrored := make(chan error, 1)
	go func() { mirrored <- s.cfg.Mirror.SetRecord(s.files.epoch, s.record.Height, data) }()
	err := writeFile()
	return errors.Join(err, <-mirrored)
}

// Close has no error to report, since every record has been synced.
func (s *Store) Close() { _ = s.file.Close() }
