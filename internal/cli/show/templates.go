package show

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/lanternway/lethe/internal/edge/api"
)

// Templates shows the lists of owner templates, one on a line.
func Templates(w io.Writer, known *api.KnownTemplates) {
	if len(known.Lists) == 0 {
		fmt.Fprintln(w, "The cluster knows no owner templates.")
	}
	for _, list := range known.Lists {
		words := make([]string, len(list))
		for i, text := range list {
			words[i] = strconv.Quote(text)
		}
		fmt.Fprintln(w, strings.Join(words, " "))
	}
}
