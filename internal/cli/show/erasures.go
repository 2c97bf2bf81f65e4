package show

import (
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/lanternway/lethe/internal/edge/api"
)

// Erasures writes a line for each, with tabs between its fields.
func Erasures(w io.Writer, page *api.Erasures) {
	for _, e := range page.Erasures {
		key, reference := "-", "-"
		if e.KeyID != nil {
			key = *e.KeyID
		}
		if e.Reference != nil {
			reference = strconv.QuoteToGraphic(*e.Reference)
		}
		_, _ = fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%s\t%s\t%s\n", e.ErasedAt.Format(time.RFC3339), e.OwnerID, e.Scope, e.Epoch, e.Receipt, key, reference)
	}
}
