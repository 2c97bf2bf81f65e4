package show

import (
	"fmt"
	"io"

	"github.com/lanternway/lethe/internal/control/templates"
	"github.com/lanternway/lethe/internal/edge/api"
)

// Templates shows the lists of owner templates, one on a line, as the commands take them.
func Templates(w io.Writer, known *api.KnownTemplates) {
	if len(known.Lists) == 0 {
		fmt.Fprintln(w, "The cluster knows no owner templates.")
	}
	for _, list := range known.Lists {
		fmt.Fprintln(w, templates.Arguments(list))
	}
}
