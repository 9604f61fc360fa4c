# Internal errors disclosed the home's path

An independent tester (a model) got the path from `ReadBlocks` on a damaged ledger. The API passed on the text of every unclassified error.
It now removes the directories of absolute paths (`TestInternalErrorOmitsDirectories`).
