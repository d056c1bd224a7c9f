# Escrow
