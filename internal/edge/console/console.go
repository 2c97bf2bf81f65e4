// Package console is the gateway's web page. It is only files: their script calls
// the same routes as any client, with the key that its user types.
package console

import (
	"embed"
	"io/fs"
	"net/http"
	"path"
	"strings"
)

//go:embed static
var static embed.FS

// The page loads nothing from elsewhere, runs no inline code, and cannot turn a
// string into markup even by mistake.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// The machine's own table of types may be wrong, and a browser would then refuse the script.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
}

// File returns the handler of the console's file at a URL's path, or nil.
func File(urlPath string) http.HandlerFunc {
	name, ok := strings.CutPrefix(urlPath, "/console/")
	if urlPath == "/" {
		name, ok = "index.html", true
	}
	if !ok {
		return nil
	}
	content, err := fs.ReadFile(static, "static/"+name)
	if err != nil {
		return nil
	}
	return func(w http.ResponseWriter, _ *http.Request) {
		header := w.Header()
		header.Set("Content-Type", contentTypes[path.Ext(name)])
		header.Set("Content-Security-Policy", policy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-store") // nor is a page with memories kept for the Back button
		_, _ = w.Write(content)                 // fails only if the caller has gone
	}
}
