# Steps between names
