# An index that is built while its table is written
