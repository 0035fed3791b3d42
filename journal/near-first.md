# Near first

A site fetches as one viewer, and a viewer keeps two parents outside its provider.
