# Layers by range
