# Metered sites
