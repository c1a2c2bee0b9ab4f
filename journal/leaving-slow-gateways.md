# Leaving slow gateways
