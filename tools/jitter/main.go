// Jitter writes an overlay for the go command, in which threads pause at random for up to 28 ms just
// before they let another goroutine see something. A test that depends on lucky timing then fails often.
//
//	jitter ROOT OUT
//
// ROOT is the repository. The overlay is OUT/overlay.json, and it works on Linux. Line numbers stay as they are.
package main

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

//go:embed pause/pause.go
var pauseSource []byte

// pauseDir is where the overlay puts package pause.
const pauseDir = "internal/base/pause"

// skipped lists the folders that are of other modules, or have no concurrency worth the time.
var skipped = []string{"tools", "promise-check", "clients", "journal", "internal/crypto", "internal/protocol"}

// publishers are the names of calls whose effect another goroutine, or a test that polls, can see.
var publishers = []string{
	"Broadcast", "Close", "CompareAndSwap", "Done", "Inc", "Info", "Lock", "Remove",
	"RemoveAll", "Rename", "Set", "Signal", "Store", "Swap", "Warn", "cancel", "close",
}

func main() {
	if len(os.Args) != 3 {
		fmt.Fprintln(os.Stderr, "usage: jitter ROOT OUT")
		os.Exit(2)
	}
	if err := writeOverlay(os.Args[1], os.Args[2]); err != nil {
		fmt.Fprintln(os.Stderr, "jitter:", err)
		os.Exit(1)
	}
}

func writeOverlay(root, out string) error {
	root, err := filepath.Abs(root)
	if err != nil {
		return err
	}
	sources, err := rewriteTree(os.DirFS(root))
	if err != nil {
		return err
	}
	replace := make(map[string]string)
	for path, source := range sources {
		rewritten := filepath.Join(out, strings.ReplaceAll(path, "/", "+"))
		if err := os.WriteFile(rewritten, source, 0o600); err != nil {
			return err
		}
		replace[filepath.Join(root, path)] = rewritten
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(out, "overlay.json"), overlay, 0o600)
}

// rewriteTree returns the source of each file of the overlay, by its path.
func rewriteTree(tree fs.FS) (map[string][]byte, error) {
	sources, sites := map[string][]byte{pauseDir + "/pause.go": pauseSource}, 0
	err := fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (slices.Contains(skipped, path) || entry.Name() == "testdata"):
			return fs.SkipDir
		case !strings.HasSuffix(path, ".go"):
			return nil
		}
		source, err := fs.ReadFile(tree, path)
		if err != nil {
			return err
		}
		rewritten, added, err := rewrite(path, source, sites)
		if added > 0 {
			sources[path] = rewritten
			sites += added
		}
		return err
	})
	return sources, err
}

// rewrite adds pauses to a file, numbered from firstSite, and says how many.
func rewrite(path string, source []byte, firstSite int) ([]byte, int, error) {
	file, err := parser.ParseFile(token.NewFileSet(), path, source, 0)
	if err != nil {
		return nil, 0, err
	}
	insert := func(at token.Pos, text string) {
		source = slices.Insert(source, int(at-file.FileStart), []byte(text)...)
	}
	sites := sitesOf(file)
	for i, at := range slices.Backward(sites) {
		insert(at, fmt.Sprintf("pause_.At(%d);", firstSite+i))
	}
	insert(file.Name.End(), `; import pause_ "tidewater.example/sealed/`+pauseDir+`"`)
	return source, len(sites), nil
}

// sitesOf returns, in order, the start of each statement that publishes something, and of each new goroutine.
func sitesOf(file *ast.File) (sites []token.Pos) {
	statements := func(list []ast.Stmt) {
		for _, s := range list {
			if publishes(s) {
				sites = append(sites, s.Pos())
			}
		}
	}
	goroutine := func(function ast.Expr) {
		if literal, ok := function.(*ast.FuncLit); ok {
			sites = append(sites, literal.Body.Lbrace+1)
		}
	}
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.BlockStmt:
			statements(node.List)
		case *ast.CaseClause:
			statements(node.Body)
		case *ast.CommClause:
			statements(node.Body)
		case *ast.GoStmt:
			goroutine(node.Call.Fun)
		case *ast.CallExpr:
			if name := calledName(node); (name == "Go" || name == "AfterFunc") && len(node.Args) > 0 {
				goroutine(node.Args[len(node.Args)-1])
			}
		}
	}
	slices.Sort(sites)
	return sites
}

func publishes(s ast.Stmt) bool {
	switch s := s.(type) {
	case *ast.SendStmt, *ast.SelectStmt:
		return true
	case *ast.ExprStmt:
		call, ok := s.X.(*ast.CallExpr)
		return ok && slices.Contains(publishers, calledName(call))
	}
	return false
}

func calledName(call *ast.CallExpr) string {
	switch function := call.Fun.(type) {
	case *ast.Ident:
		return function.Name
	case *ast.SelectorExpr:
		return function.Sel.Name
	}
	return ""
}
