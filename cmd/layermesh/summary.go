package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"

	"layermesh/internal/programs/origin/tally"
	"layermesh/internal/programs/summary"
	"layermesh/internal/video/output"
)

type summaryCmd struct {
	originFlags `embed:""`

	Match     uint32 `xor:"what" placeholder:"N" help:"The match's number, as in 'layermesh match list' (default: the live one, or else the last)."`
	Showing   uint32 `xor:"what" placeholder:"N" help:"The number of a showing of a stream that is shared as it is."`
	Out       string `short:"o" placeholder:"FILE" help:"Also write it as a web page, with charts and tables."`
	JSON      bool   `help:"Print every figure as JSON, in place of the sentences."`
	Broadcast string `placeholder:"NAME" help:"An earlier broadcast of this data folder (default: the current one)."`
}

func (c *summaryCmd) Run(ctx context.Context, stdout io.Writer) error {
	cfg, err := c.settings()
	if err != nil {
		return err
	}
	sum, err := tally.Choice{Match: c.Match, Showing: c.Showing}.Summarise(ctx, cfg, c.Broadcast, c.Origin)
	if err == nil && c.Out != "" {
		err = c.save(sum)
	}
	if err != nil {
		return err
	} else if c.JSON {
		return json.NewEncoder(stdout).Encode(sum)
	}
	_, err = fmt.Fprintf(stdout, "%s\n%s\n\n%s\n", sum.Heading(), sum.When(), strings.Join(sum.Sentences(), "\n"))
	return err
}

// save replaces only an earlier summary.
func (c *summaryCmd) save(sum summary.Summary) error {
	if info, err := os.Stat(c.Out); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		const longestPage = 1 << 20
		var was []byte
		if info.Size() < longestPage {
			was, _ = os.ReadFile(c.Out)
		}
		if !bytes.Contains(was, []byte(summary.Signature)) {
			return fmt.Errorf("%s is not a summary, and would be lost; move it, or choose another --out", c.Out)
		}
	}
	var page bytes.Buffer
	if err := sum.WritePage(&page, nil); err != nil {
		return err
	}
	return output.Replace(c.Out, page.Bytes())
}
