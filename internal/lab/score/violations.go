package score

import (
	"fmt"
	"slices"
)

// Kind is a way of breaking a promise.
type Kind string

// The kinds of violation.
const (
	WrongBytes       Kind = "wrong bytes"
	UnknownSegment   Kind = "unknown segment"
	OutOfOrder       Kind = "out of order"
	Unreported       Kind = "unreported segment"
	FalseMiss        Kind = "false report of a missed deadline"
	Mistimed         Kind = "played at the wrong time"
	WrongState       Kind = "picture in the wrong state"
	Starved          Kind = "silently starved"
	Numbering        Kind = "gap or reuse in numbering"
	LateAnnouncement Kind = "late announcement"
	WrongMembers     Kind = "announced by the wrong members"
	OverUpload       Kind = "more sent than the link allows"
	Unwilling        Kind = "shared against its will"
	OutOfNowhere     Kind = "more played than sent"
	WrongCDN         Kind = "bytes that the CDN cannot account for"
	Timetable        Kind = "wrong timetable"
	WrongAudience    Kind = "wrong audience"
	Malformed        Kind = "malformed record"
)

// maxExamples is enough to start debugging from.
const maxExamples = 3

// Violation is every breach of one kind.
type Violation struct {
	Kind     Kind
	Count    int
	Examples []string
}

// Violations has an entry for each kind that was found.
type Violations []Violation

// Count returns the number of breaches of all kinds.
func (vs Violations) Count() (n int) {
	for _, v := range vs {
		n += v.Count
	}
	return n
}

func (vs *Violations) add(kind Kind, format string, args ...any) {
	v := vs.of(kind)
	if v.Count++; len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
}

func (vs *Violations) merge(others Violations) {
	for _, other := range others {
		v := vs.of(other.Kind)
		v.Count += other.Count
		v.Examples = append(v.Examples, other.Examples...)
		v.Examples = v.Examples[:min(len(v.Examples), maxExamples)]
	}
}

func (vs *Violations) of(kind Kind) *Violation {
	i := slices.IndexFunc(*vs, func(v Violation) bool { return v.Kind == kind })
	if i < 0 {
		i, *vs = len(*vs), append(*vs, Violation{Kind: kind})
	}
	return &(*vs)[i]
}
