# Waiting
