package neighbours

// Cause is why a viewer parted with a neighbour.
type Cause uint8

// The causes. The zero value is none: the neighbour stays.
const (
	Closed        Cause = iota + 1 // the connection was
	Quit                           // the neighbour said goodbye
	Silent                         // nothing has come from it for too long
	BrokeProtocol                  // or sent something false; it is shunned
	NeverServed                    // it claims to be fast, and has answered no request; it is shunned
	Barren                         // it offers nothing, though others do
	Refusing                       // it turns down nearly everything
	Unproven                       // it has delivered nothing, and is not needed
	Surplus                        // the viewer has enough parents, and this was the least wanted
	Choked                         // the viewer's uplink has no room for children
	Displaced                      // the viewer can have no more children, and another had few parents
	NotSharing                     // the viewer has chosen to give no upload
	Leaving                        // the viewer is
	InSite                         // it has become a mate, or a mate now fetches for the viewer

	// Causes is one more than the highest.
	Causes
)

var causeNames = [Causes]string{
	"", "closed", "quit", "silent", "broke_protocol", "never_served", "barren",
	"refusing", "unproven", "surplus", "choked", "displaced", "not_sharing", "leaving", "in_site",
}

// String returns the name that logs and programs use.
func (c Cause) String() string { return causeNames[c] }
