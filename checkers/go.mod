module harborline/checkers

go 1.19

require (
	github.com/anishathalye/porcupine v1.3.1
	golang.org/x/mod v0.17.0
)
