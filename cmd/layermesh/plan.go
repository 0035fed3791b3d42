package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"layermesh/internal/lab/plan"
)

type planCmd struct {
	plan.Question
	JSON bool `help:"Print every figure as JSON, in place of the sentences."`
}

func (c *planCmd) Run(ctx context.Context, stdout io.Writer) error {
	patience := time.AfterFunc(2*time.Second, func() { fmt.Fprintln(os.Stderr, "Simulating the audience...") })
	answer, err := plan.Ask(ctx, c.Question)
	patience.Stop()
	if err != nil {
		return err
	} else if c.JSON {
		return json.NewEncoder(stdout).Encode(answer)
	}
	return answer.Print(stdout)
}
