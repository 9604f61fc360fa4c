package architecture

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"
	"testing"
)

func isExportedField(field *ast.Field) bool {
	return len(field.Names) == 0 || slices.ContainsFunc(field.Names, (*ast.Ident).IsExported)
}

func isExportedFunction(function *ast.FuncDecl) bool {
	if function.Recv == nil {
		return function.Name.IsExported()
	}
	receiver := strings.TrimPrefix(types.ExprString(function.Recv.List[0].Type), "*")
	return function.Name.IsExported() && token.IsExported(receiver)
}

// listPublicSyntax returns the parts of a declaration that determine the types that an importer sees.
func listPublicSyntax(node ast.Node) (parts []ast.Node) {
	switch declared := node.(type) {
	case *ast.FuncDecl:
		if isExportedFunction(declared) {
			return []ast.Node{declared.Type}
		}
	case *ast.ValueSpec:
		// A sentinel error has the type error, whichever package creates it.
		if name := declared.Names[0]; name.IsExported() && !strings.HasPrefix(name.Name, "Err") {
			return []ast.Node{declared}
		}
	case *ast.TypeSpec:
		if !declared.Name.IsExported() {
			return nil
		}
		structure, isStruct := declared.Type.(*ast.StructType)
		if !isStruct {
			return []ast.Node{declared.Type}
		}
		for _, field := range structure.Fields.List {
			if isExportedField(field) {
				parts = append(parts, field)
			}
		}
	}
	return parts
}

func TestPublicPackagesHaveDocumentedFieldsAndNoInternalType(t *testing.T) {
	var publicParts []ast.Node
	isViolation := func(node ast.Node, reference string) bool {
		publicParts = append(publicParts, listPublicSyntax(node)...)
		if field, isField := node.(*ast.Field); isField && slices.Contains(publicParts, node) {
			return len(field.Names) > 0 && field.Doc == nil
		}
		return strings.HasPrefix(reference, modulePrefix+"internal/") &&
			slices.ContainsFunc(publicParts, func(part ast.Node) bool {
				return part.Pos() <= node.Pos() && node.End() <= part.End()
			})
	}
	for _, listed := range listLinkedPackages(t, "client") {
		if !isWithin(listed.ImportPath, "client", "types") {
			continue
		}
		publicParts = nil
		for _, violation := range findViolations(t, listed, isViolation) {
			t.Errorf("undocumented field or internal type: %s", violation)
		}
		if len(publicParts) == 0 {
			t.Errorf("the check finds no exported declaration in %s", listed.ImportPath)
		}
	}
}
